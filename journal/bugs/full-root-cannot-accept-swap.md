# A player with 8 MiB can't accept a swap

- **Found by:** an independent model tester.
- **Symptom:** `accept_trade` of two items of equal size gets `LIMIT_EXCEEDED`.
- **Cause:** The accepting player gave first only at the limit of 4,096 items.
- **Fix:** It also gives first if it can't receive first.
- **Test:** `tests/system/reproductions/fixed/game_rules/full_root_cannot_accept_swap.js`.
- **Cost and limits:** One of the two players still needs capacity for both items.

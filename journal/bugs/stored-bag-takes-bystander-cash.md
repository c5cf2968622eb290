# The return of a stored bag took a bystander's cash

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief emptied a bag in a stash. A bystander's later deposit returned with the bag.
- **Cause:** A deposit replaced the withdrawals of the bag's root, which was the stash for both.
- **Fix:** Unless a player holds the bag, withdrawals count for the player on the other side, or else for the actor.
- **Test:** `tests/system/reproductions/fixed/returns/stored_bag_takes_bystander_cash.js`.
- **Cost and limits:** A withdrawal still takes added cash first, whoever added it; see `stored-bag-takes-earlier-deposit.md`.

# A reused backpack blocked a return

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A victim refilled, stored and took its backpack 450 times. The search for repayments exceeded 100,000 entries, so the return was refused.
- **Cause:** Each arrival of a bag read every earlier insertion, which is quadratic.
- **Fix:** An arrival reads only the insertions whose item is still in the bag.
- **Test:** `tests/system/reproductions/fixed/returns/reused_backpack_blocks_return.js`.
- **Cost and limits:** One subquery for each insertion.

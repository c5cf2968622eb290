# The return of an unchanged bag was refused

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A split in the bag, or goods that left and came back, counted as added goods. A regression.
- **Cause:** `has_later_contents` tested for any incoming entry.
- **Fix:** Moves, splits and merges inside the bag are exempt.
- **Failed attempt:** Summing what entered and left [took bystanders' goods](bag-return-takes-bystander-goods.md), and was undone.
- **Test:** `tests/system/reproductions/fixed/returns/return_of_unchanged_bag_is_refused.js`.
- **Cost and limits:** Goods that left and came back still caused a refusal, until [the contents were traced](return-of-filled-bag-is-refused.md).

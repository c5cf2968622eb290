# The return of an unchanged bag was refused

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A split in the bag, or goods that left and came back, counted as added goods. A regression.
- **Cause:** `has_later_contents` tested for any incoming entry.
- **Fix:** It sums what entered and left: cash, units by name, and other items by id.
- **Test:** `tests/reproductions/fixed/return_of_unchanged_bag_is_refused.js`.
- **Cost and limits:** Units that were replaced by as many of the same name go with the bag.

# Another victim's return undid a valid repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** Another victim's units reached a repaid victim through a courier and were returned. The repaid victim was then paid that many again.
- **Cause:** Such a return undid the latest repayment, whichever units that had.
- **Fix:** The returned units are followed backwards to their arrival, and only that entry is undone.
- **Test:** `tests/system/reproductions/fixed/other_return_undoes_valid_repayment.js`. Its first version left units with the thief, which the return rightly took, so it failed for the wrong reason.
- **Cost and limits:** One backward trace for each return from the victim.

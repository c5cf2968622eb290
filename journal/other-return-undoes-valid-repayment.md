# Another victim's return undoes a valid repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** Another victim's units reach a repaid victim through a courier and are returned. The repaid victim is then paid that many again.
- **Cause:** From reading: `undo_repayment` does not check that the returned units came with the repayment.
- **Fix:** Open, and not attempted. It needs a trace of the other loss through each repayment. Removing the call would reopen [the opposite bug](repaid-victim-loses-units-to-other-return.md).
- **Test:** `tests/reproductions/open/other_return_undoes_valid_repayment.js`.

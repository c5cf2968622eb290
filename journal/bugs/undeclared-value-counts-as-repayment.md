# Units without an undeclared value counted as a repayment

- **Found by** an independent model tester of the latest fixes, as a regression.
- **Symptom.** New cards repaid stolen ones that had a migration's undeclared value, so the return was refused.
- **Cause.** The history's digest omitted undeclared values because they prevented no merge. A concurrent change made them prevent it.
- **Fix.** The digest includes them.
- **Test.** `fixed/undeclared_value_counts_as_repayment.js`.
- **Cost.** Units that differ only in such a value repay nothing, although players can't see the difference.

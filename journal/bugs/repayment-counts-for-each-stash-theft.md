# One repayment settled every theft from a stash

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** After four thefts of 5 units and one repayment of 5, all four returns were refused. A regression.
- **Cause:** Only transfers from the victim's own root counted as later debts.
- **Fix:** A withdrawal counts as a transfer from its depositors. That alone gave the victim 15 of 20: the repayment had the first theft's units, and settled the last by count. `DebtLedger` now settles the losses whose units a repayment has, and only then the latest.
- **Test:** `tests/system/reproductions/fixed/repayment_counts_for_each_stash_theft.js`, `UnitTracerTest.EachRepaymentCountsOnceAndTheUnpaidUnitsAreLocated`.
- **Cost and limits:** If the receiver has passed anything back, a trace also reads up to 200 earlier transfers of those goods, and traces each loss.

# After many repaid loans, an earlier theft had no sources

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** After 1,000 repaid loans the theft counted as unpaid, but had no sources.
- **Cause:** The first repayment had the stolen units. The trace of each loss read its receiving stack to the end, so the limit was reached before the theft, which then settled only by count.
- **Fix:** A trace ends with its last unit, and the ledger reads 10,000 earlier transfers instead of 200. The theft counts as repaid and the last loan as unpaid, and `ignore_repayments` takes the receiver's equal units for the theft.
- **Test:** `UnitTracerTest.OneTransferStaysUnpaidAndLocatedAfterManyRepaidLoans`.
- **Cost and limits:** The history can't tell a theft from a loan.

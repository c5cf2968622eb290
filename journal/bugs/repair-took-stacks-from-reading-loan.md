# A repair changed the stacks of a lender that a loan had only read

- **Found by** an independent model tester of the repair of loans. It was a regression of that change.
- **Symptom.** Four apples that lost records had given to a neighbour were lost, or duplicated.
- **Cause.** The returned items replaced the lender's, and included the lost local changes.
- **Fix.** Only the difference of the lent and the returned items applies.
- **Failed attempts.** Removing every item that had left the loan failed 2 of 300 simulated repairs with "the repair lost
  object". An item is now removed only if a surviving transaction with a loan has deleted it, which that test then accepts.
- **Test.** `fixed/backup/repair_takes_stacks_from_reading_loan.js`.

# A repair lost a payment to a borrowed player

- **Found by** an independent model tester of the repair of transfers.
- **Symptom.** The payer's debit stayed, the payee's credit was lost, and nothing was printed.
- **Cause.** The lending was lost, so the lender was not locked, and the repair skipped the loan's return.
- **Fix.** The repair gives the lender the loan's change of balance and its items, for each lost lending in order. If
  the borrower's records are the lost ones, it prints the change, whose counterpart no log has.
- **Failed attempts.** Locking the lender for the returned loan was considered. Its balance would then include lost
  local payments, and duplicate them.
- **Test.** `fixed/backup/repair_drops_returned_loan.js`; `RepairGivesALenderTheOutcomesOfItsLostLoans`.
- **Cost.** The loan's changes of the lender's fields are lost, like the other lost records.

# A repair dropped the loan of a group with a lost member

- **Found by** an independent model tester of the repair of loans.
- **Symptom.** A payee in a car that lost records had created got no credit. A debit ignored money that was still to
  arrive.
- **Cause.** The merge required a copy of every member, and took only from the balance.
- **Fix.** The first member with a copy stands for the others, and a debit also takes from pending messages.
- **Test.** `fixed/backup/repair_drops_loan_of_new_group.js`.

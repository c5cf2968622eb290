# Continuous loans starved a player's `remote_pay`

- **Found by** an independent model tester that checked clients' records.
- **Symptom.** While distant handlers kept borrowing a player, its payment ended as `unavailable` after 20 s.
- **Cause.** Each reply about the target arrived during the next loan, and was dropped.
- **Fix.** The wait keeps the reply until the restore, and repeats its request between two loans.
- **Test.** `fixed/districts/loans_starve_remote_payment.js`.

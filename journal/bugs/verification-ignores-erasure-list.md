# `verify-backup` accepted a missing erasure list

- **Found by** an independent model tester.
- **Symptom.** It listed times that no restore without further options could reach.
- **Cause.** An absent list reads as empty.
- **Fix.** It warns and names both options. The exit code stays 0, because backups from before 0.5.0 have no list.
- **Test.** `fixed/erasure/verification_ignores_erasure_list.js`

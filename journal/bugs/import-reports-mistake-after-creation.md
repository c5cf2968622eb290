# An import reported a late conflict as if it had created nothing

- **Found by** an independent model tester of backup and restore.
- **Symptom.** A login during the import gave the output of a refused import, although 29,952 rows existed.
- **Cause.** The second plan's error passed through unchanged.
- **Fix.** The error states that the import is incomplete, with the totals that it has created.
- **Test.** `ImportTest.LateConflictStatesTheCreatedRows`.

# An interrupted restore could not be repeated

- **Found by** an independent model tester of backup and restore.
- **Symptom.** Each repetition ended with "exists and is not an empty directory".
- **Cause.** The list of the entries that a restore creates lacked `erasures.txt`.
- **Fix.** The list has it.
- **Test.** `fixed/backup/interrupted_restore_cannot_repeat.js`.

# A damaged history kept a backup from starting

- **Found by** an independent model tester of backup and restore.
- **Symptom.** A continuous backup exited with "file is not a database" at each start.
- **Cause.** Errors of the copy were tolerated only after the first file.
- **Fix.** No error of the history ends any backup. A single backup also writes its file without a damaged console
  database, and then exits with 1 as before.
- **Test.** `fixed/backup/damaged_history_prevents_backup_start.js`.

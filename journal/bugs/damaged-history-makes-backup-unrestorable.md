# One damaged page of the history made every restore fail

- **Found by** an independent model tester of backup and restore.
- **Symptom.** `verify-backup` listed times whose restore ended with "database disk image is malformed".
- **Cause.** SQLite's backup API copies pages unparsed, and the restore had no fallback. A damaged copy of the console's
  database in an older backup had the same effect.
- **Fix.** The backup checks its copy, and omits a damaged one. The restore tries the earlier copies, and then none; it
  skips a damaged copy of the console's database. A full disk is not taken for damage. See
  [restorable-times.md](../restorable-times.md).
- **Test.** `ListedTimesTest.AreRestorableAfterDamageClockStepsPruningAndConsoleOutages`,
  `fixed/backup/damaged_history_makes_backup_unrestorable.js`.
- **Cost.** The backup and the restore each read the history once more. One damaged page drops the whole copy.

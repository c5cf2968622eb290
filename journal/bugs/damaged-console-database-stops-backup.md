# A damaged console database ended the backup

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With a zeroed first page in `console.sqlite`, a continuous backup exited with "file is not a
  database".
- **Cause.** Nothing caught the errors of `ConsoleExporter`. Damage in other pages was copied unnoticed, since
  SQLite's backup does not parse them.
- **Fix.** A continuous backup logs the error and tries a whole copy with each file. A whole copy must pass `PRAGMA
  quick_check`. Errors of the backup's own file still end it.
- **Test.** `LostConsoleTest.DamagedDatabaseDoesNotReplaceTheLastCopy` and
  `fixed/backup/damaged_console_database_stops_backup.js`.
- **Cost.** One more read of the database per full file.

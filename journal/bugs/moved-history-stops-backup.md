# Moving the history ended a continuous backup

**Found by.** An independent model tester of the restore fixes.

**Symptom.** With the console stopped, moving `history/` away made the backup exit with "does not exist".

**Cause.** A full file polls the history for up to 10 s, and `HistoryCopy::is_copied` rethrew that thread's error.

**Fix.** Once the backup has saved a file, it logs the error and writes the full file without the history.

**Test.** `tests/system/reproductions/fixed/backup/moved_history_stops_backup.js`, which fails on 0.3.0.

**Cost.** A restore from that full file starts its history with a gap.

# A locked database blocked the continuous backup

- **Found by** an independent model tester of the fixes to the operator's tools.
- **Symptom.** While another program locked `console.sqlite`, the backup wrote no file for 30 s at a time.
- **Cause.** The main thread read it with SQLite's busy timeout of 30 s, as it did the history's database.
- **Fix.** The timeout is 2 s, and 0.1 s after a failure; for the history it is 5 s. The reads remain on the main thread, so
  a hung disk may still block them.
- **Test.** `fixed/backup/locked_console_database_blocks_backup.js`.
- **Cost.** A shorter lock than before makes a file lack the console's database or the history's sequences.

# A hung read of a database stopped a continuous backup

- **Found by** a model tester of an earlier release.
- **Symptom.** While reads of the console's or the history's database hung, the backup wrote no file.
- **Cause.** The event loop read both databases and the erasure list itself.
- **Fix.** Each read runs on a `WatchedThread`, which abandons a task without progress. While that task hangs, further
  reads fail at once.
- **Failed attempts.** A fixed timeout for a whole copy was rejected: a large database would never be copied. Comparing
  the time of the last progress with the clock would count a pause of the process as a hang.
- **Test.** `WatchedThreadTest`, `fixed/backup/hung_database_read_blocks_backup.js`.
- **Cost.** The first hung read of each database delays a file by 6 s.

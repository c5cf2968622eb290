# A paused continuous backup lost an interval

**Found by.** An independent model tester of the known bugs.

**Symptom.** After a pause of 30 s, 33 s could not be restored, although the log was far below
`--reader-log-size`.

**Cause.** The backup held no cursor in the log.

**Fix.** After each file it moves a cursor, named by a checksum of its output path, to the end of
that file. It removes the cursor when it is stopped.

**Test.** `BackupTest.ContinuousBackupHoldsACursorUntilItIsStopped`.

**Rejected options.** With one fixed name, two backups would release the entries of each other. With
a random one, each crash would use up one of the 16 cursors.

**Cost.** One record per file and shard. After a kill, the logs grow to `--reader-log-size` until
the backup runs again.

**Wrong guess.** The cursor alone was not enough: the backup read 0.5 s of the log in 8 s. For each
segment that it served, the replica opened every newer one, 1,100 in that run. It now finds the
segment by binary search.

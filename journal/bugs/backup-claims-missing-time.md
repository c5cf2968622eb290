# A backup claimed times for which it lacked a shard

**Found by.** An independent model tester of the operator's tools.

**Symptom.** With one shard's stream stalled, `verify-backup` and `restore` claimed the present
time, and 49 to 237 confirmed actions were missing.

**Cause.** A file's time was the maximum over the shards, and a restore read only 5 minutes of files
past its time.

**Fix.** The restorable end is the minimum over the shards of the latest record's time, read from
the last files. The replay reads until every shard has reached the time, also through the increments
after the next full file. For that, an increment's console changes and sequences continue the
previous increment, not the full file. The backup logs a silent shard.

**Test.** `RestoredCutTest.ClaimsNoTimeAfterTheLastRecordOfAShard`,
`ReadsUntilALaggingShardHasReachedTheTime` and `ReadsALaggingShardPastTheNextFullFile`.

**Rejected options.** A time per shard in the manifest is cheaper to read, but leaves the existing
backups wrong.

**Cost.** While a shard is down, later times are refused for `--at`; a restore to the end still has
every record. Selecting the files reads the last ones once more.

**Changed test.** `BackupTest.RestoresAnyTimeOfAContinuousBackup` took the same maximum as its end, and
so sometimes asked for a time that is now refused. It computes the minimum from the replicas' logs.

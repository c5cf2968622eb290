# A restore refused the time that its warning named

- **Found by** an independent model tester of the changes to backups.
- **Symptom.** With two shards, `--at` the time of "the console's database was replaced after" failed with "the backup
  does not have".
- **Cause.** The warning named the latest shard's last record, but a chain is restorable only up to the earliest
  shard's.
- **Fix.** It names the time up to which the chain has every shard.
- **Tests.** `LostConsoleTest.WarningNamesATimeThatEveryShardHas`.
- **Cost.** The warning reads that chain.

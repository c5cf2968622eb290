# A continuous backup never recovered from a full volume

- **Found by** an independent model tester of operations.
- **Symptom.** Each start failed with "No space left on device", even after `--keep` had been lowered.
- **Cause.** Obsolete files were removed only after a new full file had been written.
- **Fix.** A start removes a killed run's temporary files and applies `--keep` before its first write. It saves a barrier
  record first, because retention needs the leader's clock as well as its own.
- **Risk.** No new full file exists at that point. So the pruning reads each full file that makes earlier ones obsolete, and
  passes over a damaged one.
- **Rejected.** Counting the retention from the newest file: waiting would then never free anything. Removing files within
  `--keep`: they can't be replaced.
- **Tests.** `fixed/backup/full_volume_stops_backup.js`, and `BackupFileTest.PruningBeforeANewFullFileKeepsTheNewestIntactOne`.
- **Cost.** One more record per shard and start.

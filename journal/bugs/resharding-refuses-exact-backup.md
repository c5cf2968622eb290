# `restore --shard-count` refused an exact backup

- **Found by** an independent model tester of backup and restore.
- **Symptom.** A backup that ended with a fenced shard was "no consistent cut", although a plain restore of it served.
- **Cause.** The merge refused every fenced shard, also without a gap.
- **Fix.** Only the gaps decide.
- **Test.** `fixed/backup/resharding_refuses_exact_backup.js`.

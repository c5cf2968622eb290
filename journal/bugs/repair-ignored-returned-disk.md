# The repair ignored a returned disk

- **Found by** an independent model tester of backups.
- **Symptom.** `restore --from-replicas` lost a player, although a disk in `data/` had every lost record.
- **Cause.** It chose the log with the highest term, which a fence raises.
- **Fix.** It chooses by the last record that a log has served.
- **Test.** `fixed/backup/repair_ignores_returned_disk.js`.

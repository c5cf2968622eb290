# The repair forgot imported rows

- **Found by** an independent model tester of backups.
- **Symptom.** Shard 0 lost an import whose car had reached shard 1. After the repair, the repeated import created the
  car again.
- **Cause.** Only shard 0 knew the rows.
- **Fix.** With several shards, an imported root has its row keys in its server section, and the repair restores the
  rows from them.
- **Test.** `fixed/backup/repair_forgets_imported_rows.js`.
- **Cost.** 15 bytes for each key. Rows that 0.5.0 imported have none.

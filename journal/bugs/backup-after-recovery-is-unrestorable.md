# A backup copied a history with lost records

- **Found by** an independent model tester of backup and restore.
- **Symptom.** After a forced recovery, every restore failed with "entry 409 of the log is not the one that was read
  before". After a shorter loss, the restored history had lost transfers.
- **Cause.** The backup accepted a history that was ahead of the log, or had diverged from it.
- **Fix.** After the copy, the backup waits for a barrier, and compares the record at each of the copy's cursors with
  the log's. For a cursor before the file's start, the log's list of recoveries decides. The restore makes the same
  check, and falls back.
- **Test.** `fixed/backup/backup_after_recovery_is_unrestorable.js`.
- **Cost.** One more record per shard and full file.

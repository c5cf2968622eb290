# A hung archive blocked backups, snapshots and the exit

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With a hung sync in `--archive-directory`, `backup` failed, an empty follower never caught up, and
  `SIGTERM` did not end the replica.
- **Cause.** Trims shared one thread with the serialization of states, and the exit joined that thread.
- **Fix.** States are serialized on `WorkQueue::snapshots`, which uses no disk. A stopped replica waits 10 s for
  its background jobs, then exits with 1. Checkpoints still wait for the archive, which shows only as falling disk
  space.
- **Test.** `fixed/replicas/stalled_archive_blocks_replica.js` and its variants.
- **Cost.** A snapshot and a checkpoint may be serialized at the same time, which needs memory for both.

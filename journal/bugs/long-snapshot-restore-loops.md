# A snapshot restore of more than 5 s could repeat forever

**Found by** a model tester, who read it in the code. The Raft simulator confirmed it; it was not run on
real processes.

**Cause.** A follower is silent while it restores. After 5 s, the leader released the entries after the
snapshot, so under load the follower needed another one.

**Fix.** The leader keeps those entries from the snapshot's last chunk until the follower has synced it
or has restarted, up to `max_retained_byte_count`.

**Test.** `RaftReplicationTest.SnapshotRestoreOfTenSecondsNeedsNoSecondSnapshot`.

**Cost.** If the follower dies during the restore, the leader's memory grows once by up to 512 MiB.

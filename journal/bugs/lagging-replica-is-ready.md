# A lagging replica reported that it was ready

- **Found by** an independent model tester of the console.
- **Symptom.** A follower behind a slow link was over 12 s behind. Its `/readyz` succeeded, and `status` later blamed
  its disk.
- **Cause.** After its verification a follower never compared itself with the leader. The leader's one timer covered the
  link and the disk.
- **Fix.** A heartbeat repeats the follower's latest time, so its commit index is known to be no older than that.
  `ReplicationLag` turns such samples into an upper bound of the lag, on both sides. The disk's timer covers only the
  entries that the follower has received.
- **Rejected.** The leader's commit index alone, or a lag that the leader reports, waits in the same slow link, behind
  up to 8 MiB. The leader's send time is on another clock, which also stops during its pauses.
- **Tests.** `lagging_replica_is_ready.js`, `RaftMembershipTest.ReportsAStalledDiskAndNoLagOfTheOtherReplicas`. The
  original script sends arguments of 14,000 bytes, which are now refused as the limits say, so the test sends the same
  bytes in two actions.
- **Cost.** About 8 bytes in each heartbeat and its reply.

# An empty replica adopted another shard

- **Found by** an independent model tester of the fixes to Raft.
- **Symptom.** A new replica of shard 0 started at a former address of shard 1, and refused shard 0 for
  good.
- **Cause.** It stored the cluster id of the first replica that dialled it, here a removed one.
- **Fix.** It accepts that id only from an address in its `--replicas`.
- **Test.** `ReplicaPeersTest.EmptyReplicaJoinsOnlyTheClusterOfItsSeeds`, which failed before.
- **Cost.** A replacement needs a running member in `--replicas`, as the manual already required.

## A seed's address had passed to another shard

- **Found by** a later independent model tester.
- **Symptom.** The replica joined that shard, if it answered before the current members.
- **Fix.** The handshake has the present and removed members' addresses. The replica takes a cluster that has its
  own address, or knows most of its seeds. Seeds that are empty themselves don't count.
- **Rejected.** Waiting for every seed would block the replacement of a dead machine. A `--shard` option would
  protect only those who pass it.
- **Tests.** `ReplicaPeersTest.NewReplicaJoinsOnlyAClusterThatKnowsMostOfItsSeeds` and
  `NewReplicasMayBeSeedsOfEachOther`.
- **Cost.** A new replica waits, and logs why, while half of its seeds are unknown to the shard. If most of them are
  another shard's, it joins that one.

# An empty replica adopted another shard

- **Found by** an independent model tester of the fixes to Raft.
- **Symptom.** A new replica of shard 0 started at a former address of shard 1, and refused shard 0 for
  good.
- **Cause.** It stored the cluster id of the first replica that dialled it, here a removed one.
- **Fix.** It accepts that id only from an address in its `--replicas`.
- **Test.** `ReplicaPeersTest.EmptyReplicaJoinsOnlyTheClusterOfItsSeeds`, which failed before.
- **Cost.** A replacement needs a running member in `--replicas`, as the manual already required.

# An absent seed blocked an upgrade, a restart and growth

- **Found by** an independent model tester of the fixes to the log and its tools.
- **Symptom.** A sole voter that 0.3.0 had moved elected no leader with `--replicas OLD`, nor did one that listed
  future members. A second replica with the final list of three never joined.
- **Cause.** The checks against a sole voter's old disk and against joining another shard waited for seeds without a limit.
- **Fix.** A sole voter ignores a seed that has not connected 5 s after its start. One that has connected must still
  grant a pre-vote. An empty replica also joins a shard whose members are all among its seeds.
- **Rejected.** Exempting only the data of 0.3.0 would still block a restart with future members.
- **Tests.** `SoleVoterRestartsWithASeedThatIsNotRunning` and `ShardGrowsOneReplicaAtATimeWithTheFinalSeeds` of
  `ReplicaPeersTest`, and `RaftIdentityTest.OldDiskOfASoleVoterAwaitsAConnectedSeedWithoutATimeout`.
- **Cost.** Such a start takes 5 s longer. A sole voter's old disk elects itself again if it reaches no later voter
  (`KnownDefectOldDiskOfASoleVoterElectsItselfWithoutAReachableSeed`): its input equals that of a restart before the growth.
  An empty replica can join another shard if all of that shard's members are among its seeds.

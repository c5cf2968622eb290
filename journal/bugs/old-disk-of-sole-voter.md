# The old disk of a sole voter elected itself

- **Found by** the model that fixed the quorums of two voters. Shown in the Raft simulator.
- **Symptom.** A shard grew from one voter to three. The first restarted on a disk from before, and led without the
  later entries.
- **Cause.** That disk equals the one of a real sole voter.
- **Fix.** `--replicas` is the knowledge from outside the disk: the manual has operators update it after a change. An
  unverified sole voter needs a pre-vote from each address in it. The membership keeps the removed addresses, which
  are exempt, so a shard that has shrunk or moved restarts with its former arguments.
- **Tests.** `RaftIdentityTest.OldDiskOfASoleVoterAwaitsItsSeeds` and `SoleVoterRestartsWithoutItsRemovedSeeds`.
- **Cost.** A sole voter waits, and logs why, if `--replicas` has a stopped address that was never a member, or that
  0.3.0 removed. Two test fixtures had such seeds.
- **Still open.** The seeds may name no later voter, or only addresses that the disk shows as removed
  (`KnownDefectOldDiskOfASoleVoterIgnoresAnAddressThatWasAddedAgain`). While it is cut off, its disk, arguments and
  input then equal those of an ordinary restart, which must elect itself.

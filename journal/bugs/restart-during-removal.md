# A restart during a removal stopped the shard

- **Found by** an independent model tester of the fixes to Raft.
- **Symptom.** A follower rebooted as `remove-replica` removed a dead fourth voter. No leader was elected
  again, although three voters ran on intact disks.
- **Cause.** During a transition, any unverified voter raised the quorum of an even voter count by one,
  which took the dead voter.
- **Fix.** A majority suffices if it includes a verified majority of the unmarked voters. That is the
  property on which the proof in docs/internals/consensus.md already rested.
- **Test.** `RaftIdentityTest.RemovalOfALostFourthVoterSurvivesARestart`, which failed before.
- **Cost.** None.

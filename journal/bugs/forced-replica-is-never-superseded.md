# A replica stayed exempt from fencing after a forced recovery

- **Found by** an independent model tester of the fixes to the log and its tools.
- **Symptom.** Long after a forced recovery, a survivor and a process on a copy of its disk both completed quorums,
  and a confirmed write was lost.
- **Cause.** A forced replica is verified without a barrier, so `is_superseded` exempts it. It claimed that for its whole run.
- **Fix.** The leader appends a barrier for it too. The replica drops the claim once the committed membership has its id
  and incarnation.
- **Test.** `RaftIdentityTest.CopyOfADiskSupersedesAProcessAfterItsForcedRecovery`.
- **Cost.** One more entry per forced follower. Until it has seen that commit, the replica is still exempt.

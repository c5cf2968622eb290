# A removal counted a voter with a hung disk

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** One follower's syncs had hung for 15 s. `remove-replica` of the other was appended, and the shard
  saved nothing more.
- **Cause.** The check counted every voter that answers heartbeats.
- **Fix.** `SyncLag` times one unsynced entry per replica. A voter, the leader included, counts if that lag is at
  most 2 s and it has synced the term's first entry. The second condition covers the removal of a leader, whose
  successor has measured nothing yet. A failure just before the removal can't be told from one just after it.
- **Test.** `RaftMembershipTest.RefusesARemovalThatNeedsAStalledDisk` and
  `NewLeaderRemovesOnlyTheVoterWithAStalledDisk`.
- **Cost.** A removal is refused while a needed voter lags by over 2 s.

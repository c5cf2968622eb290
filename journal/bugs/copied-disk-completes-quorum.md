# Two copies of one disk both completed quorums

- **Found by** the model that fenced replaced replicas. Shown in the Raft simulator.
- **Symptom.** The original process and one on a copy of its disk each formed a majority with another voter, and a
  committed entry was lost.
- **Cause.** Both had the member's id, and the original still claimed to be verified.
- **Wrong guess.** That recording incarnations would make every restart a replacement. Another incarnation only has
  to count as unverified, which a restarted replica is anyway.
- **Fix.** The barrier is a membership entry with the incarnation that it verifies. A superseded process draws a new
  incarnation, so that it can be verified again if the copy stops. A follower forgets its pending barrier once the
  leader has turned to another incarnation; otherwise the earlier barrier would verify it for a later, uncommitted one.
- **Tests.** `RaftIdentityTest.OnlyOneCopyOfADiskCountsAsVerified`, `SupersededProcessIsVerifiedAgain`, and
  `RaftSimulationTest.StaysSafeAndProgressesWithCopiedDisks`.
- **Cost.** 9 bytes per member in a stored membership. A membership change waits for a pending barrier's commit. The
  slowest of 200 simulated failovers of 5 voters took 89 ms instead of 15, with the same median; that was not traced.

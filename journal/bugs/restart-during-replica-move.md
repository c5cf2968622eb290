# A restart during a replica's move stopped the shard

**Found by** an independent model tester of the log. With four voters, one of them gone, the restart of another
left no leader, and `remove-replica` needs one.

**Cause.** A quorum with an unverified voter needed one more than a majority: all four.

**Fix.** Two majorities of an even count share two voters, so one old disk is harmless and a majority
suffices. That does not hold between four voters and three or five, so the former rule applies while a
voter is in transition. Without that exception, 103 of 1,000 seeds of `forgotten_changes` failed.

**The first version was unsafe.** One of 2,500 seeds of `forgotten_votes` lost committed entries: a paused
candidate held a vote that its voter had since forgotten, and then got the vote of the next old disk.
Commits had the same flaw. By reasoning, the former rule had it too, with three consecutive old disks.
A quorum with an unverified voter is now confirmed by a second answer of the same incarnations.

**Tests.** `RaftIdentityTest.FourVotersServeWithOneLostAndOneRestarted`, and in `RaftVerificationTest`,
`VotesOfConsecutiveOldDisksElectNobody` and `ForgottenAcknowledgementCannotCompleteACommit`.

**Cost.** One more round trip per election and commit while the verified voters are no majority, as
after the restart of a whole shard.

# One old disk lost entries next to a membership of two voters

**Found by** reasoning in [raft-verification.md](../raft-verification.md), and reproduced by an independent
model tester of the known bugs: 20 confirmed actions were lost without an error.

**Cause.** Two voters are safe by themselves, because both have every entry. But a promotion could commit
on the leader and the new voter alone. The leader's old disk and the lagging follower were then a quorum
of the former membership. A removal from three voters had the mirror image, which nobody had reported.

**Fix.** A voter joins or leaves in two entries. During the first it counts as unverified, so that entry
reaches both other voters before anything commits without one of them.

**Tests.** The two `RaftIdentityTest.OldDisk*` tests, and the simulator's `forgotten_changes` mix, in
which 38 of 1,000 seeds failed without the rule.

**Wrong guess.** The first version of that mix found nothing in 200 seeds of the former code. It split
the network after the membership entry had been sent; it now does so before.

**Cost.** One more entry per change, and a new field in the stored membership. If one of two voters fails
during the promotion of a third, the shard waits for it, as it would have a moment earlier.

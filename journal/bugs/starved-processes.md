# A leader with 5% of a CPU kept leading

**Found by** an independent model tester of operations. In `scenarios/starved_leader.toml` the city stopped for all 12 s of the
fault, beside two healthy followers.

## Cause

The leader's log showed that it called itself slow only after the fault had ended. Reading the code explained why, and
`simulator/starvation_test.cpp` reproduces it with calls of 0.9 to 2.5 s.

1. Each call handles the backlog of the previous one, so the calls of a starved process grow.
2. A tail needs three samples in 1.6 s, and a process takes one per call. With longer calls it has no rating, and a voter
   without a rating counted as normal. The detector was blind to exactly the slowest machines.
3. [Busy notices](busy-leader.md) covered each call, and each Raft message renewed their 3 s. Before them, the silence had
   caused an election.

A simulation node had the same gap. At 1% it was replaced only when one call exceeded 3 s, rejoined without a tail, got
6,276 roots again, and timed out again.

## Options

| Option | Verdict |
|---|---|
| One budget of 3 s for all consecutive calls | Only reasoned about. It can't tell starvation from load, so an overloaded city would rotate its leader. |
| The sender stops its notices below some CPU share | Only reasoned about. A node does not know its peers, so equally starved machines would bring back the [takeover loops](takeover-loops.md). |
| A tail from fewer samples | Only reasoned about. The transfer would still wait for the starved process's next calls. |
| **Notices state the time without a CPU, and the receiver decides** | Chosen. The receiver is healthy, and knows whether a peer is. |

The first notice of a call states no wait. That interval includes idle time, and a process that is stopped while idle would
otherwise count as starved although it keeps up.

## Failed attempt

The first build took over every starved session. A node at 1% is starved even without a partition, so it lost three sessions in
8 s, and lengthened the backoff for takeovers that moved nothing. Now the session must have an area or objects.

## Measured

Two cores for all servers, on a shared machine at a load average of 30 to 40. The runs did not alternate. Longest stall in ms:

| Fault | Before | After |
|---|---|---|
| Leader at 5% | 12,778 | 2,306, 2,492, 2,353 |
| Leader at 15% | | 2,544 |
| Node at 1% | 3,370, with two takeovers | 2,638, 2,044, with one |

**Cost.** Long work on a machine with more runnable threads than CPUs can lose its owner after about 1.5 s instead of 3, if an idle
peer looks healthy. The backoff lets a later owner finish it.

## A starved leader with one running follower stayed

**Cause.** The follower needs the leader's vote, which a leader refuses. It also had no rating, since its round trip to a majority
goes through the starved process.

**Fix.** A follower that sees too few other voters judges itself by the punctuality of its own polls, and asks for a leadership
transfer in its probes. The same backoff applies. The starved replica still has to acknowledge each commit, but does far less work.

**Test.** `StarvationTest.LeaderWithOneRunningFollowerIsReplacedOnce`.

That test failed for 1 of 30 seeds at 1% of a CPU, and the others took 7.6 to 8 s. The starved replica stayed the leader until it read the
vote request, which it could miss for one more long call. It now resigns with its campaign order, so it also can't resume proposals when the
transfer expires between two polls. All of 40 seeds pass, and the first three take 5.1 to 5.3 s. If that campaign fails, an ordinary election follows.

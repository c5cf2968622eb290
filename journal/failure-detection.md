# Detecting a failed simulation node

**Problem.** A paused node with 6,000 objects should stall them for under 600 ms, and a busy machine
should cause no takeover. A takeover is always safe, so only time is at stake.

The options were compared by reasoning. `tests/coordinator/failure_test.cpp` checks the chosen
behaviour on a virtual clock.

| Question | Option | Verdict |
|---|---|---|
| Timeout | Fixed | 400 ms is too short for a starved machine; anything safe there misses the goal. |
| | Phi accrual (mean and variance of the gaps) | Gaps are 50 ms with almost no variance, then one scheduling stall. The variance forgets the outlier that matters. |
| | 3 times the longest recent gap, from 400 ms to 3 s | Chosen. A 150 ms gap starts to raise it. The first long stall on a calm machine is still a false takeover. |
| The leader itself pauses | Give every session a fresh timeout after a long poll gap | A leader that stalls more often than the timeout would never detect anything. |
| | A detector clock that advances at most 50 ms per poll | Chosen. It also keeps the leader's pauses out of the nodes' gap statistics. |
| A node heartbeats but does not step | No saved batch for 3 s | A slow log disk would then fail every node at once. |
| | The same, not counting time with a proposed record outstanding | Chosen. |
| Successor | Split the lost area over all survivors | Best balance, but adds partitions with each failure, and a restarted node needs handoffs from all of them. |
| | Each partition whole to the lightest node | Chosen. A restarted node gets one partition back; balancing starts only after 8 s. |

On real processes (one run each, 14,640 objects, 1,000 bots, load average near 20), the takeover
was applied 15 ms after `SIGKILL` and 382 ms after `SIGSTOP`, and a drain took 298 ms. In a festival
run on 32 cores at a load average of 37 to 50, where input latency reached seconds, there was no
false takeover; the moving objects of the killed node recovered in 227 ms and those of the paused
one in 669 ms, which misses the goal.

When several nodes fail together, the first takeover's map already excludes all of them, so no
object is granted to a node that is known to be dead.

A connection reset is processed at the next poll and only if the session has not attached on
another connection by then.

**A leader cut off from its peers.** Raft keeps a leader that reaches the other replicas but no
gateway, and the city would stall for the whole partition. Peers could complain to a follower, but
that needs a new message and a rule for how many complaints count. Instead the leader transfers
leadership after 1 s without contact. Only gateway probes and session records count as contact,
because heartbeats and inputs keep arriving when just the leader's outbound direction is lost. The
first version missed a replica that is elected while it is already cut off; see
[fault-injection.md](fault-injection.md).

**A leader that never had a node's record.** The long audit (seed 8526) cut the leader off from the
nodes 0.5 s after its election in a restarted shard, and inputs waited 11 s. The nodes had new sessions
but no areas, because the old sessions had not timed out. They had therefore sent no record, and the
detector watched only connections that had. It likewise missed a leader that was elected while cut off,
and one whose connections were closed. The selector's holds and voter verification played no part.
Watching every connected node, as for gateways, would still miss the nodes that cannot connect.
`NodeAbsenceDetector` ignores connections: 1 s without a record or an attached session's heartbeat
causes a transfer. That also happens when all nodes are down, so each replica backs off from 5 s to
5 minutes, across terms, until it applies a node's record. The costs: nodes that return from a long
outage and reach only a follower wait for the rest of the leader's hold, and each such transfer
suspends the replica as the successor of a slow leader, for a minute at first.

**The world clock across leaders.** A follower's estimate of the leader's offset is the maximum of
`record time - local time`, since each sample is low by its commit delay. A maximum over all time
was the first idea. It is wrong after a restart of the whole shard: a replica that replays its log
5 s before the leader does stays 5 s ahead, and the clock would jump when it takes over. The maximum
is therefore over 2 to 4 s of samples.

## Shorter timeouts and takeovers

The goals became 400 ms for a paused node and 100 ms for a killed one.

**The floor** is 270 ms. A heartbeat that needs one TCP retransmission timeout arrives 250 ms after the
previous one. The roofline of a pause is that, plus 25 ms from the last step to the last heartbeat, plus
the takeover. A kill's is the 50 ms that a move may have waited, plus the takeover, plus a round.

**The takeover** of 8,600 objects takes 58 to 75 ms from the kill until all have stepped (shared machine,
load 15 to 25): two commits, a grant in several chunks, and one node's adoption and first step. The goal
needs 40 ms. Players on other nodes stalled almost as long, probably those of the successor.

Stalls in ms, on an 8-vCPU VM with 4 cores for the servers. Each of three runs has four kills, and then a
pause and a partition within 15 s, while the gaps that the kills caused still count.

| Design | Kill | Pause | Partition |
|---|---|---|---|
| 270 ms plus 3 times the jitter (46ee3e5); the successor waits for the next slot | 113-145, median 127 | 451, 429, 456 | 448, 392, 421 |
| It takes the missed step at once (6cf4828) | 91-177, median 129 | 575, 630, 465 | 419, 382, 430 |
| The first row again, on another VM | 121-164, median 151 | 484, 421, 500 | 429, 422, 479 |
| The second row there | 117-163, median 133 | 488, 563, 420 | 430, 429, 450 |

In the simulator, where a takeover takes 10 ms, the missed step cuts the worst move from 101 to 59 ms. On real
processes the takeover's own duration hides most of that.

The factor 3 on the jitter was a mistake: one gap of 100 ms gave a longer timeout than the former 400 ms.
Since 32fe8b5 a short gap counts once, and a long one three times as before.

Dividing the lost partition among four successors (1b66d33) was expected to shorten the adoption. In one run
on the shared machine the recovery took 62, 211, 72 and 70 ms, so it was reverted.

**False takeovers.** There were none in eight simulated runs of 30 minutes with 40 to 60 ms round trips, four
of them with a quarter of the CPU for every node and replica. There were none either in `smoke.toml` with all
processes on one core, or in festivals on the shared machine at loads up to 90. Only the simulated runs were repeated after 32fe8b5.

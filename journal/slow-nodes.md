# Moving players off a slow simulation node

**Problem.** With 50 ms of delay, 5% loss or 75% steal on the plaza's node, the observer p99 stayed at
148 to 222 ms ([starting-figures.md](starting-figures.md)). It must be within 100 ms after 3 s.

## Design

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Measure | The heartbeat's round trip without the node's own work, plus its timer lateness | The arrival time of steps: it includes the work, so a heavy partition would move from node to node. Faster probes after a stall: 1,000 nodes would all probe an overloaded leader. |
| Who keeps the window | The node, so that a new leader does not refill a slow node | The leader |
| How work leaves | Planned handoffs of whole partitions | A takeover: faster, but a wrong suspicion would stall players. |
| Recovery | 8 s, doubling | The 2 s of replicas: an empty node sends too few packets to show its loss. |

## Real processes

The festival's peak for 30 s, with the three node faults of `slow_machines.toml`. The figure is the worst
class's observer p99 in ms, from 3 s after the fault's start, for seeds 201 to 203. Each pair of rows ran
alternately on an idle 8-vCPU VM, where the servers had 4 cores and used 2.1 to 2.9.

| Version | Delay | Loss | Steal |
|---|---|---|---|
| Before | 499, 263, 94 | 306, 202, 311 | 393, 145, 453 |
| Evacuation alone (46ee3e5, before its last tuning) | 76, 66, 69 | 94, 66, 68 | **148**, 94, 70 |
| Another VM, later: evacuation and the first changes of views and rows | **104**, **118**, 84 | **109**, **134**, 96 | **118**, **161**, 83 |
| That VM at 756d670 | **110**, **102**, 81 | **120**, 80, 76 | 97, 82, 77 |

On the second VM a round of frames alone had a p99 of 23 to 31 ms, against 13 to 25 on the first. It had no
fault-free run, so its misses are not attributed. On a shared 32-core machine at a load of 25, the moves'
p99 per half second from the fault's start shows that players have left after 1.5 s:

| Fault | p99, ms | From 3 s on, worst class |
|---|---|---|
| Delay | 145, 132, 126, 82, 99, 68 | 81 |
| Loss | 133, 131, 83, 78, 67, 65 | 77 |
| Steal | 122, 197, 254, 84, 76, 88 | 68 |

The final version had five more runs on that machine. The first overlapped a build, and its bots lagged 8 ms.

| Seed; machine load | Delay | Loss | Steal |
|---|---|---|---|
| 7; 40 | **341** | **297** | **308** |
| 7; 25 to 50 | **107** | 75 | 73 |
| 8, 9, 10; 18 to 25 | 60, 84, 64 | 61, 71, 61 | 61, 73, 60 |

## When all are slow

`tests/simulator/slow_node_test.cpp` has four nodes. Delay and steal on all of them, or on the leader, never
moved anything. Loss did, because a node with one player loses only a few packets per second.

| Version | Runs of 20 s with loss at the leader or at all nodes |
|---|---|
| Threshold from the recent maximum of the median | 12 of 24 with 200 ms stalls changed the map. The guess was false takeovers; all were evacuations. |
| An eighth of the peers' median stall counts at once | 13 of 64 |
| A stall counts as at most 50 ms | 2 of 64 |
| The same, once nodes got fewer packets per slot | Now 6 of 64 with 50 ms stalls did. |
| The upper quartile of the stalls, up to 64 ms, over 2 to 4 s | 1 of 64 with 50 ms stalls, but 13 of 64 with 200 ms stalls had over three changes. |
| **The median stall, or the upper quartile up to 32 ms** | None of 128 had over three changes: one evacuation and its reversal. The test allows that much for loss. |

## Frames

A round waited 8 ms for a late partition, and up to 30 ms for a series of them. Serving some clients first
was not built, since clients share each round's deltas. Instead a round ignores partitions that are often
late, and waits 4 ms for the last quarter (820306f). In the last two rows of the first table, the p99 of
`frame_wait` fell from 16.4, 18.7 and 16.4 ms to 9.3, 9.7 and 8.2.

# A feed from followers

**Problem.** Moving the leadership helps only after a slow episode has been detected. A model suggested that
a second feed would cover short episodes, and followers could take the fan-out off the leader.

Both were built in c31e21c, for one shard, and reverted in 64edc35. A constant selects the variant.

| Variant | Design |
|---|---|
| Follower | A gateway subscribes at a random follower only. The leader sends each commit notice at once, not after 2 ms. |
| Hedged | It sends each request to the leader and a follower. They answer at different indexes, so each update names the index and the request that it starts from. The gateway takes the first that starts at its own state. |

Festival peak on idle 8-vCPU cloud VMs, three alternating runs for each comparison. Each kind of fault hit the
leader in four episodes of 0.3 s within 6 s.

| Moves' p99 in those 6 s, ms | Leader | Hedged |
|---|---|---|
| 50 ms of delay | 333, 326, 219 | 372, 315, 240 |
| 5% loss | 205, 175, 197 | 221, 204, 191 |
| 75% steal | 287, 521, 545 | 317, 415, 390 |
| Longest stall of the run | 528, 642, 674 | 519, 514, 505 |

| Without faults | Leader | Hedged | Leader, another VM | Follower |
|---|---|---|---|---|
| Observer p99, ms | 72.9, 70.1, 75.0 | 72.3, 76.8, 65.4 | 67.8, 67.7, 64.6 | 67.3, 65.6, 63.7 |
| Cores | 2.17, 2.21, 2.17 | 2.15, 2.26, 2.00 | 1.99, 1.91, 1.78 | 2.05, 1.96, 1.97 |

**The hedge does not pay.** It gains nothing under delay or loss. Under steal it was better in two runs of three,
and still three to four times the 100 ms. A move leaves the leader three times: to its node, to the followers
and to the gateway. The hedge replaces only the last, with a commit notice that comes from the same machine.
Followers that learn commits without the leader would remove that one of three delays; it was not built.
Two of three runs violated P23, with and without the hedge. That base also did so without any fault nearby, by dropping objects
at about 90 m from a view; the reports of these runs were not kept.

**Serving from followers is nearly free**, against the guess that the extra hop would cost milliseconds: the
same latency, for 3 to 11% more CPU. It was still reverted, because at this load it gains nothing, and because it breaks
three things that a gateway concludes from its feed:
- An answered probe proves that the gateway reaches the leader. Clients switch gateways on that.
- An answered probe proves that the copy is as recent as the leader's state, which a login near a border needs.
- A `LocateReply` follows the updates of its shard.

It is the next step if the leader's thread limits a shard: at 10,000 players it would take about 7 ms per slot
of [fan-out](feed-fan-out.md) and 45 MB/s of TLS off the leader. That load was not measured.

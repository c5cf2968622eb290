# Real packet loss

## The emulation was wrong

The harness charges a lost packet one round trip, plus 50 ms at the end of a write, and all loss faults
passed. Real TCP on separate machines did not (96a5762, round trip 2 ms, healthy observer p99 about
90 ms). One machine lost 5% of what it sent; the limit is 100 ms from 3 s after the onset.

| Machine | Observer p99 of three runs, ms | Detection |
|---|---|---|
| Leader | 309, 282, 383 | Never |
| Gateway | 252, 165, 204 | Never in the first run; after 2 to 3 s or more in the others |
| Node | 88, 120, 125 | Never |

Linux waits at least 200 ms to repair the last segment of a burst. The probable reason for the missed
leader: the frequent probes get fast retransmits, and the thin streams to nodes and gateways don't.

## Options

| Option | Outcome |
|---|---|
| `TCP_RTO_MIN_US` on peer links | Chosen: 5 ms, which a 250 Hz kernel rounds to 8. Costs, not measured: a delay spike causes a spurious retransmission, and CUBIC restarts slow start after shorter idle periods. |
| `TCP_DELACK_MAX_US` too | Not set, since Linux should derive that bound from the minimum RTO. Not measured. |
| A shorter RTO for players (reasoned about) | A client's ACK may wait 40 to 200 ms, and the next frame reveals a loss after 50 ms anyway. |
| All retransmissions over all segments (reasoned about) | The fastest statistic, but a few bad links decide it. |
| Fraction of connections with a retransmission in 1.6 s | Chosen for gateways. In the unit test, 5% of loss shows within 1.2 s, and 35% of clients with 50% of loss don't show. |
| Counters for leaders and nodes | Not built: with the short RTO, their loss cost 14 ms below. |

## Measurements

One run each, on one heavily loaded machine, so they are hints. 200 players, two gateways, loopback in a
network namespace, BBR. The kernel had no netem, so nftables dropped packets in the input hook:
`tcp sport PORT numgen random mod 100 < 5 drop`.

| Loss on | Figure | a1581e9 | 3af5c19 |
|---|---|---|---|
| Nothing | Observer p99, ms | 62, 93 | 58, 72 |
| All replicas' listening ports (the RTO's effect) | Observer p99, ms | 363 | 72 |
| One gateway's client links (the counters' effect) | Time until its clients have left, s | 2.3 to 2.8 | 1.7 to 2.3 |
| Every link | Observer p99 in three windows, ms | 984, 487, 291 | 226, 261, 298 |
| Every link | Gateway switches | 93 | 10 |

The cause of those 10 switches was not examined; players' links still have silences of two 200 ms timeouts.

With 200 players, the emulated loss of a leader, a gateway and a node still gave 59, 59 and 64 ms. A run
with 1,000 players failed, but was invalid: its load generator lagged by 81 ms on the loaded machine.

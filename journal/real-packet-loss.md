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
| Counters for nodes | Built after the runs on separate machines, below. |
| Counters for leaders | Not built. A lossy leader stays, and costs up to 25 ms. |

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

## On separate machines again

Each row is three deployments side by side, on machines as they came, at the festival's peak. Each replica, one
gateway and one node turned slow in turn for 8 s, by 50 ms of delay, by 5% loss, and by being stopped for three
quarters of each 40 ms. Cells are the worst class's observer p99 in ms from 3 s after the onset; for replicas, of the
worst of the three. These are all such runs. The first row has two gateways and one load machine, and the others four and three.

| Commit | Healthy | Replica: delay | Loss | CPU | Gateway: delay | Loss | CPU | Node: delay | Loss | CPU |
|---|---|---|---|---|---|---|---|---|---|---|
| 96a5762 | 94, 108, 99 | 100, 92, 118 | 309, 282, 383 | 104, 116, 121 | 87, 122, 103 | 252, 165, 204 | 90, 111, 111 | 140, 96, 124 | 88, 120, 125 | 115, 113, 115 |
| 096d307 | 71, 74, 78 | | 86, 83, 78 | | | 73, 76, 70 | | | 77, 75, 84 | |
| d90c5eb | 80, 72, 82 | 95, 73, 94 | 80, 80, 77 | 97, 75, 74 | 75, 68, 69 | 79, 69, 74 | 74, 73, 73 | 75, 69, 73 | 76, 72, **186** | 81, 71, 74 |
| f60973e with 8d9d542 | 76, 80, 75 | 81, 88, 75 | 81, 77, **101** | 96, 84, 79 | 77, 81, 76 | 80, 80, 74 | 75, 77, 70 | 73, 73, 76 | 83, 94, 72 | 75, 87, 71 |
| 7850615 | 80, 75, 74 | **106**, 74, 89 | 90, 87, 91 | 85, 86, 82 | 78, 73, 80 | 78, 72, 75 | 78, 73, 68 | 74, 71, 75 | 82, 78, 75 | 74, 73, 79 |

The bots' lag exceeded 2 ms in the first row, and in the first run of the last row (2.2 ms).

- The network is tunnelled through one thread of each machine, which limits its packets. In one run each at 96a5762,
  three load machines instead of one gave 87 ms, with a clock rate just below 0.99, and four gateways as well gave 73.
- With the short RTO a lossy node was never judged slow. The 186 ms were one stall in the window's last second. Since
  8d9d542 a node adds its retransmissions to its delay, and its players left within 3 s in all three runs of that row.
- **No row with all faults has three runs within 100 ms.** The remaining misses are the leader's: a lossy one stays, and the windows
  after a transfer are often 10 to 25 ms above the healthy run. That was not traced. The worst class has few samples in
  5 s, so its p99 is near its maximum.

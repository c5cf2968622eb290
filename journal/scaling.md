# Districts on separate machines

## Problem

Districts had run only on one busy machine, where `growth_3x` and `district_corner` violated no safety
promise but failed every timing gate, and `growth_10x` did not start
([checking-districts.md](checking-districts.md)). So there is no valid local figure for latency or
CPU per player above the festival's 2.0 cores. The questions were the latency and cost at 3 and 10
times the festival, whether 1,000 machines cause false takeovers, and where one shard stops.

## Method

[scaling-figures.md](scaling-figures.md#method) has the machines. A script on each machine started its
role, sampled `/proc` every 2 s, and injected its own faults at a common start time. It found out
whether it was a target from `nimbara status`: the owner of the plaza's centre, or the leader of the
district with most players. The gateway fault hit the first gateway. Roles went to the machines with
the least steal in a 5 s probe and in earlier runs, out of 216 to 228 (runs 23 and 24: 78; run 22 had no probe). Runs of one group ran at the same
time on different machines, which may share hosts.

| Build | Commit |
|---|---|
| A | 72d3a62 |
| B | e2b71c3 plus ac96687 |
| C | B plus a09c9a9 |
| D | C plus 7e640c8, but with `district_load` at 300 and a log line per 100 gateway rounds |
| E | 81ea615 plus ac96687, a09c9a9 and 7e640c8 |

## Runs

Every run is listed; a short loopback run only tested the script. Latencies are steady p99 in ms, the
observer's of the worst class. Steal is the highest mean of a gateway or replica. "Load" is the
festival's first 60 s without faults.

| Run | Group | Build | Scenario | Observer | Lag | Steal | Cores | Result |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | A | 10x, 20 gateways, 10 load machines | 7,433 | 8.0 | 12% | 30.6 | Fail: P6, P8, P13, P23, P24; see below |
| 2 | 1 | A | Festival, gateways and bots on 4 vCPUs | 131 | 21.7 | 11% | 2.36 | Inconclusive; latency fails |
| 3 | 2 | B | Festival | 127 | 3.4 | 8% | 2.17 | Fail: latency, clock rate 0.9886 |
| 4 | 2 | B | 3x | 178 | 3.6 | 12% | 8.11 | Fail: latency, clock rate 0.986, completeness 0.9989 |
| 5 | 2 | B | Corner | 119 | 1.8 | 11% | 3.47 | Fail: latency, clock rate 0.985 |
| 6 | 2 | B | Load, 4 nodes 40 ms away | 125 | 1.1 | 2% | 2.51 | Fail: latency, clock rate 0.988 |
| 7 | 2 | B | Load, clients at 80 ms and 1% loss | 277 | 13.2 | 6% | 2.31 | Inconclusive; no violation, 2 gateway switches |
| 8 | 2 | B | 29 one-core machines | 114 | 1.8 | 10% | 0.94 | Pass; recovery 530 ms |
| 9 | 2 | B | One shard, 2x, 1 vCPU per replica | 5,927 | 2.3 | 20% | 3.95 | Fail: overload (P8, P9, P19, P23, P24) |
| 10 | 3 | B | 10x, 20 gateways, 16 load machines | 1,051 | 4.9 | 31% | 31.2 | Fail: P19, completeness 0.960, clock rate 0.91, 269 kB/s |
| 11 | 3 | B | One shard, 1x, 1 vCPU per replica | 793 | 4.1 | 23% | 2.77 | Fail: P19, completeness 0.982, clock rate 0.94 |
| 12 | 4 | C | 10x, 28 gateways | 674 | 12.8 | 34% | 34.5 | Fail: P19, completeness 0.931, clock rate 0.92, **1 false takeover** |
| 13 | 5 | D | 10x, 28 gateways | 262 | 4.8 | 21% | 33.0 | Fail: completeness 0.975, clock rate 0.964, 254 kB/s |
| 14 | 6 | D | 3x | 111 | 1.7 | 5% | 7.56 | Fail: clock rate 0.983 only |
| 15 | 6 | D | 99 one-core machines | Moves: 164 | 4.3 | 10% | 3.00 | Fail: clock rate 0.986; recovery 513 ms |
| 16 | 7 | D | Festival, 4 load machines | 89 | 1.0 | 2% | 2.08 | Pass |
| 17 | 7 | D | One shard, 3x | 168 | 1.2 | 19% | 5.79 | Fail: latency only |
| 18 | 7 | D | One shard, 6x | 6,204 | 2.0 | 17% | 11.5 | Fail: overload (P8, P19, P23, P24) |
| 19 | 8 | E | Corner, 4 load machines | 94 | 1.0 | 8% | 3.71 | Fail: clock rate 0.984 only |
| 20 | 8 | E | One shard, 2x | 848 | 4.0 | 22% | 4.30 | Fail: P19, completeness 0.960, clock rate 0.94 |
| 21 | 8 | E | 29 machines, 4 vCPUs except nodes | 63 | 1.4 | 6% | 1.40 | Pass; recovery 417 ms |
| 22 | 9 | E | 986 machines | Moves: 84 | 0.9 | 15% | 33.5 | Pass; recovery 514 ms |
| 23 | 10 | E | 3x | 99 | 1.8 | 2% | 7.54 | Pass |
| 24 | 10 | E | Festival, 4 load machines | 102 | 1.0 | 11% | 2.42 | Fail: latency only |

No run lost an acknowledged transaction, and no server exited without a fault. `perf` sampled one
gateway and shard 0 for 6 s of run 10. I did not trace the false takeover of run 12, in which one
leader had 34% of steal and a node up to 36% for 2 s.

## Findings

- **One load machine had 1,900 bots (run 1).** All riders were in share 0, whose tunnel thread was at
  100%. Inputs waited up to 22 s, and one client's inventory differed after the drain (P13). The clients
  that the report names under P6, P8 and P13 all have ids of one share, and some inputs never got a result, so I
  take the P13 for a stale client and not for a lost item. That is an inference; it did not recur. Groups now
  spread over the shares (ac96687).
- **The load machines slowed the leaders (run 10).** `describe_shard` was the top symbol of a leader,
  at 12%: each of 16 machines asked every shard for its status 4 times a second, and a status scans all
  objects. Only share 0 does so now (a09c9a9). The replicas' sum fell only from 10.3 to 10.0 cores, within
  the noise.
- **Gateways were balanced by players, but the cost follows the view (run 10).** The plaza's four sent
  105 MB/s each and used 1.3 to 1.8 cores, while those of quiet districts sent 3 MB/s on 0.4. One
  shed its clients, and two others then sent 170 MB/s. Eight more gateways gave the plaza only six (run
  12). A player now also counts per 1,000 visible objects (7e640c8): of 28 the plaza got ten, at 37 to
  46 MB/s (run 13). The p99 fell from 674 to 262 ms, but run 13 also avoided a bad machine, so the
  change's own share is unknown. At 3x the busiest gateway sent 60, 44 and 25 MB/s in runs 4, 14
  and 23. The committed constants are not measured at 10x.
- **A mirror costs about 290 players, not the planner's 100,** by a fit to three kinds of gateway in
  run 1. With 300, a district of 3,250 players among nine of 750 stayed on two of 20 gateways, which an existing test
  forbids, so I kept 100. Runs 13 and 14 had 300.
- **Two wrong guesses.** Every gateway had linked to all ten shards, and I suspected a leak; but only 3
  to 8 extra links outlived the logins, as the neighbours require. And `frame_wait` had a median of 22
  ms on every shard, so I suspected clocks out of phase. A log of each shard's first and last batch
  per round showed otherwise: a leader needs 10 to 20 ms for a slot's batches, a different one is last
  each time, and the round waits for it.
- **Rounds per shard are the next step; not built.** A session needs only the shards in its view, which
  is one for most. That should save about the 13 ms by which `frame_wait` grew.
- **Late steps probably inflate the plaza's downlink.** A plaza gateway ran about a quarter more rounds than
  there were slots, and such a round sends the late partitions' outer tiers again. The plaza's mean was 165 to 203 kB/s
  in the four runs, against a limiter of 220 that postpones those tiers, and completeness was worst
  where it was highest, apart from run 1. Holding the outer tiers back until the slot is complete would avoid the
  repeat; not built.
- **One vCPU looked too little for a leader of 57 nodes.** With 20 nodes its machine was up to 66% busy
  (run 15), mostly outside the process, so the large run gave replicas 4 vCPUs and gateways 2. Its 92
  nodes got `SIGSTOP` and then blackhole routes to every replica, which is silent and simultaneous.
- **Steal still decides the tail.** One shard with 3,000 players had 168 ms on a leader without steal
  (run 17), and with 2,000 had 848 ms on one with 22% (run 20).
- **The checker at ten times** takes 8 minutes, 1,300 to 1,500 CPU seconds and 17.6 GB; over half of the time is the one
  replay thread. Its input is 21 GB, or 4 GB after `zstd -3 --long`.

## 100,000 players, on paper

Assume 100 districts, 1,000 nodes, 280 gateways and 106M changes per second. In the order in which
I expect them to break:

| Part | At 10,000 | At 100,000 |
|---|---|---|
| One plaza, if it keeps its fifth of the players | 169 kB/s per client, leader 80% busy | The 220 kB/s limit is reached near 2,600 players, and the leader's thread near 3,500 in a district. Districts are fixed, so more machines don't help. It needs a view contract that caps the mid tier, and districts that split. Ten plazas of 2,000 would be like today. |
| A mass login | p99 1.8 s; accounts are on shard 0, which seals each first login to its district | About 18 s on that one thread, against 5 s. It needs accounts divided by a hash. |
| The tail | A frame waits for up to 9 shards | The same per gateway, but some leader in 100 always has a bad second, so the lowest clock rate always fails on shared hosts. |
| Remote payments | 650 per second; a character's trail starts at shard 0 | Up to 6,500 per second through shard 0's leader, which also runs a district. That district should be empty. |
| The history and backups | Not measured; one process reads every shard | About 300 MB/s of log for one process. It needs one per group of shards. |
| Shard 0's directory | 28 gateways | 1,120 reports per second, and 3 MB per change for 280 addresses to 280 gateways, at most twice a second. Tolerable. |
| The checker | 17.6 GB, 8 minutes | 176 GB and 80 minutes. It needs a replay per shard. |

Simulation nodes and the memory of any process are not limits.

# Scenario results that had no explanation

Model developers had recorded these, mostly on a busy machine. The new runs had 7 vCPUs of their own for servers and
bots, and their data in memory. Each figure is of one run.

| Earlier result | New runs | Conclusion |
|---|---|---|
| `checkpoint_faults` on four shards: completeness 0.981 | 1.0 | Not reproduced |
| The same with scripted trades in one market: a stall of 408 ms | 43 ms outside faults | Not reproduced |
| `district_border` and `district_corner`: clock rate 0.984 | 0.996 in both, and no violation | Not reproduced on one machine |
| `rolling_upgrade`: completeness below 0.999 | 0.9987 with the bots on 2 vCPUs, and 0.9998 on 3 | Every miss of the first followed a gateway's restart. Its bots decoded up to 192 ms late, which delays their switch. |
| A killed gateway: 0.9988 | 0.9958 with the servers on 3 vCPUs; 0.9977 on 4 | **Open**; see below. |
| An inventory differed after an overload | `slow_clients` showed that, [with a backlog of 8 s](bugs/narrow-link-delays.md) | Every state that the new run's client received was right for its tick. A festival with its bots on one vCPU had no difference. |
| Two `UNKNOWN_TARGET` refusals 7 ms before the logout | None in three runs on one clock | See below. |
| `borders` on four shards violated P24 | No violation in 8 runs on 7 seeds | Both runs of seed 6 are `inconclusive`, with 3 and 4 of the 5 required couplings across owners. |

**A killed gateway.** `scenarios/stalls/measure.js kill_gateway` kills the gateway with about 800 of the 1,000 players 20 times.
On 3 vCPUs the survivor's rounds took 48 ms at p99, and its own clients missed steps 0.3 to 0.6 s after a kill, while it sent
the first frames. On 4 no kill caused a miss. There, nearly all came from one episode in which the survivor was judged slow
and 575 clients left it within 0.5 s. The bots lagged by 100 ms in that run, which may have caused it. No run had enough
CPU for both sides.

**The refusals.** 200 players on the corner of four districts logged out every few seconds while others gave them items. One run had 301 such
refusals across shards, each with a cause. Adding 30 ms to one shard's timestamps in that record produced one false
report, and 60 ms seven; 10 ms produced none. So a clock difference can cause the original report, which was from separate machines.

## The other scenarios

These pass: `borders`, `checkpoint_faults`, `disk_faults`, `district_faults`, `district_smoke`, `festival_dormant`,
`festival_operations`, `five_replicas`, `four_cores`, `handoff_storm`, `host_loss`, `idle_city`, `item_races`, `market_day`, `overload`,
`partition_shapes`, `partitions`, `script_smoke`, `slow_machines`, `smoke`, and `slow_clients` three times after its fix.

`festival_30_nodes` and `festival_steering` violate no promise, but have an observer p99 of 108 and 116 ms. `festival_scripts` violated P23 (0.9984) and P24
(19.79 steps per second) in a run with 6% of steal. A second run without steal violated nothing, and had a p99 of 122 ms.
The bots' lag made both invalid.

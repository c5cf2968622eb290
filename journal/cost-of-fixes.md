# What the fixes of 0.4.0 cost in the festival

`nimbara bench scenarios/festival.toml` with seeds 701 to 703, alternating between the two commits on an otherwise
idle virtual machine with 32 AMD EPYC vCPUs. All six runs pass. Later fixes are not included.

| Measure | 0.3.0 (0ecb57d) | 1f8070d |
|---|---|---|
| Observer p99, steady, ms | 60.1, 63.8, 65.6 | 64.9, 64.2, 63.5 |
| Observer p99, all samples, ms | 60.9, 145.7, 65.6 | 75.3, 66.8, 64.3 |
| Longest stall of any fault, ms | 395, 360, 309 | 334, 435, 332 |
| CPU time of servers and bots, s | 681, 689, 696 | 675, 716, 699 |
| Wait of the vCPUs for the host, s | 26, 59, 31 | 101, 87, 11 |

The ranges overlap, and the host's load differed between the runs, so no cost in latency or failover time is established.

## After the fixes to sessions, districts, views and tools

The same method, with seeds 711 to 713. All six runs pass, and the vCPUs waited about 1 s in each.

| Measure | 0.3.0 (0ecb57d) | 1365c1c |
|---|---|---|
| Observer p99, steady, ms | 58.5, 60.1, 59.7 | 60.4, 60.3, 59.7 |
| Observer p99, all samples, ms | 61.0, 60.6, 62.7 | 134.8, 61.4, 61.7 |
| Longest stall of any fault, ms | 305, 306, 359 | 305, 358, 353 |
| Servers' cores | 1.80, 1.89, 1.93 | 1.96, 1.94, 1.98 |
| Servers' peak memory, MiB | 656, 658, 661 | 681, 672, 669 |

The servers' median CPU use is 3.6% higher, but so is that of the bots, by 2.7%. The outlier of 134.8 ms was not traced.

## With 30 nodes

`scenarios/festival_30_nodes.toml` with seeds 721 to 723. All six runs pass, and the vCPUs waited 1 to 2 s in each.

| Measure | 0.3.0 (0ecb57d) | 9f04e71 |
|---|---|---|
| Observer p99, steady, ms | 59.7, 60.6, 63.7 | 59.3, 60.4, 61.0 |
| Observer p99, all samples, ms | 60.5, 60.2, 63.7 | 61.4, 60.5, 61.1 |
| Longest stall of any fault, ms | 310, 307, 318 | 359, 361, 311 |
| Stall of the killed leader, ms | 68 to 99 | 111 to 114 |
| CPU time of servers and bots, s | 774, 752, 741 | 756, 771, 754 |

## At commit bcca279

`scenarios/festival.toml` by the same method, with seeds 731 to 733. All six runs pass. Later fixes are not included.
[speed-figures.md](speed-figures.md#the-festival-with-040) has the other measures.

| Measure | 0.3.0 (0ecb57d) | bcca279 |
|---|---|---|
| Observer p99, steady, ms | 59.0, 61.8, 61.0 | 60.9, 64.0, 60.2 |
| Observer p99, all samples, ms | 59.8, 62.5, 258.3 | 66.0, 63.9, 271.9 |
| Longest stall of any fault, ms | 406, 401, 359 | 354, 332, 379 |
| Stall of the killed leader, ms | 67, 110, 66 | 86, 116, 102 |
| Servers' cores | 1.84, 2.01, 1.97 | 2.04, 2.17, 2.02 |
| Servers' peak memory, MiB | 669, 659, 669 | 690, 680, 675 |
| CPU time of servers and bots, s | 637, 662, 653 | 676, 703, 662 |
| Wait of the vCPUs for the host, s | 1, 9, 6 | 1, 39, 1 |

The servers' median CPU use is 3.5% higher and their median peak memory 1.7%. In both, every run exceeds every run of
0.3.0, as with seeds 711 to 713. The size of the CPU cost is uncertain: the medians differ by 0.07 cores, the runs of
0.3.0 span 0.18, and the bots' median is 1.8% higher too.

The ranges of the latencies and stalls overlap, so no cost is established there. However, the p99 over all samples and
the stall of the killed leader are higher with each seed, and the latter was also higher with 30 nodes. The outlier of
seed 733 occurs in both commits, and was not traced.

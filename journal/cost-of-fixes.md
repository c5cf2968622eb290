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

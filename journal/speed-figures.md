# Figures after the redesign of rows, feed and views

The figures are those of 0.3.0 or earlier, except in [The festival with 0.4.0](#the-festival-with-040).

Commit d90c5eb on an idle 32-vCPU EPYC VM, seeds 501 to 503 in turn. "Before" is from
[starting-figures.md](starting-figures.md), on another such VM; the two commits did not alternate. The entry of each
design has its own alternating runs. No run was left out.

| Scenario | Steady observer p99 before, ms | Now | Cores before | Now | MiB now | Plaza kB/s before | Now |
|---|---|---|---|---|---|---|---|
| `festival` | 61-62 | 61.0, 60.4, 59.2 | 1.91-1.95 | 1.87, 1.90, 1.86 | 664, 672, 661 | 65 | 31.5, 31.9, 31.9 |
| `festival_steering` | 74-75 | 63.4, 69.6, 62.9 | 3.13-3.28 | 2.22, 2.53, 2.38 | 672, 672, 676 | 58 | 34.1, 35.0, 35.4 |
| `plaza_2000` | 67 | 64.2, 63.5, 64.4 | 4.11-4.30 | 3.92, 3.87, 4.04 | 752, 747, 761 | 133 | 50.6, 50.5, 50.9 |
| `one_shard_3x` | 138-240 | 68.7, 70.9, 67.7 | 7.21-7.29 | 6.60, 6.89, 6.25 | 1,667, 1,657, 1,682 | 110 | 48.8, 49.9, 47.9 |
| `slow_machines`, worst of 12 faults, now on 16 vCPUs | 691-1,001 | 62, 63, 65 | 2.26-2.35 | 1.80, 1.97, 1.85 | 643, 634, 643 | 82 | 33.6, 34.0, 34.2 |

The plain festival gained little in latency and CPU. Its p99 with the fault windows fell from 64-282 to 61-63 ms.
Its 12 s excerpt without faults meets three goals that the whole scenario misses (58.2-59.0 ms, 566-568 MiB and
25 kB/s at 96a5762), so the excerpt misled us.

`festival_scripts` at 7850615 gave 60.3, 60.3 and 105.5 ms with seeds 201 to 203. The third run is invalid: its VM
waited 302 s for the host's CPUs, against 2 and 4, and the bots lagged by 2.6 ms. All three were therefore
repeated on another idle VM, with seeds 501 to 503: 64.6, 62.2 and 101.2. The third is again invalid, with a lag of
2.2 ms; it took 3.4 cores against 2.5 and 2.6, and its steal was not examined. So no three runs in a row are within 100 ms.

## Four cores

The festival's peak, scaled in players, NPCs and area, with two nodes, for 40 s. The servers had 4 of a cloud VM's 8 vCPUs.
Cells are the observer p99 in ms.

| Players | 96a5762, two VMs | Later commits, three runs on one VM |
|---|---|---|
| 1,250 | 63, 65 | 72, 75 (bots' lag 2.06 ms), 65 |
| 1,500 | 66, 82 | 75, 96, 113 |
| 2,000 | 101, 483 | |

## Stalls

The stall table ran twice on such VMs; docs/performance.md has the run of d90c5eb. At 096d307 the medians were, in ms:
node killed 109, paused 356, partitioned 368, reclaimed 84; leader killed 85, paused 512, partitioned 631; gateway
killed 253, paused 579, partitioned 708. Its runs of a partitioned leader and gateway missed the steady observer p99, with 115 and 111 ms.

## 40 ms between machines

The festival's peak ran for 30 minutes at 96a5762 on six machines. The replicas' logs show no takeover after the
start, one term, and no slow node or replica. The checker did not run, because the history filled the disk. Both gateways
shared one saturated machine, and the leader logged 14 times that clients had left one for the other.

## The festival with 0.4.0

`nimbara bench scenarios/festival.toml` on an otherwise idle 32-vCPU EPYC VM, alternating between the two commits
without a warmup. Each cell lists seeds 731, 732 and 733. No run was left out.
[cost-of-fixes.md](cost-of-fixes.md#at-commit-bcca279) compares them.

| Measure | 0.3.0 (0ecb57d) | 0.4.0 (bcca279) |
|---|---|---|
| Verdict | Pass in each | Pass in each |
| Observer p99, steady, ms | 59.0, 61.8, 61.0 | 60.9, 64.0, 60.2 |
| Observer p99, all samples, ms | 59.8, 62.5, 258.3 | 66.0, 63.9, 271.9 |
| Saved changes per second | 1.06M in each | 1.06M in each |
| Lowest clock rate | 0.996 in each | 0.996 in each |
| View completeness | 0.999996, 0.999989, 0.999992 | 0.999992, 0.999985, 0.999989 |
| False takeovers | 0 in each | 0 in each |
| Longest stall of any fault (always the paused node), ms | 406, 401, 359 | 354, 332, 379 |
| Stall of the killed node, ms | 74, 110, 68 | 72, 147, 108 |
| Stall of the killed leader, ms | 67, 110, 66 | 86, 116, 102 |
| Stall of the killed gateway, ms | 152, 160, 161 | 172, 143, 139 |
| Longest stall outside the fault windows, ms | 112, 114, 114 | 118, 121, 108 |
| Servers' cores | 1.84, 2.01, 1.97 | 2.04, 2.17, 2.02 |
| Servers' peak memory, MiB | 669, 659, 669 | 690, 680, 675 |
| Mean downlink in the plaza, kB/s | 32.1, 31.7, 31.8 | 32.1, 31.6, 32.0 |
| Login p99, ms | 442, 534, 450 | 466, 479, 432 |
| `step` p99, ms | 2.1, 2.4, 1.9 | 2.2, 2.1, 1.9 |
| `commit` p99, ms | 4.1, 5.8, 3.9 | 3.9, 4.9, 4.3 |
| `frame_wait` p99, ms | 4.5, 4.9, 4.1 | 3.9, 4.1, 4.3 |
| `frame_round` p99, ms | 10.6, 12.6, 11.1 | 10.6, 11.6, 11.6 |
| Bots' cores | 1.69, 1.77, 1.77 | 1.80, 1.87, 1.74 |
| Bots' lag p99, ms | 0.18, 0.25, 0.21 | 0.19, 0.57, 0.18 |
| Wait of the vCPUs for the host, s | 1.2, 9.5, 5.7 | 1.0, 39.2, 1.0 |

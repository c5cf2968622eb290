# Figures of each release

[festival-after-0.5.0.md](festival-after-0.5.0.md#release-060) and [Release 0.5.0](#release-050) have the runs behind `docs/performance.md`.
The other sections have figures of 0.3.0 or earlier, without TLS,
except [The festival with 0.4.0](#the-festival-with-040).

## After the redesign of rows, feed and views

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

The stall table ran twice on such VMs; [a later section](#other-figures-of-030-and-earlier) has the run of d90c5eb. At 096d307 the medians were, in ms:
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

The rooflines of the festival, as derived for 0.4.0:

| Measure | Roofline |
|---|---|
| Observer p99 | 52 ms: tick wait 49.5, a sync 0.6, and 1,000 sends of 7 µs on 8 threads, plus five hops |
| Stall of a paused node | About 300 ms, with its 270 ms timeout |
| Stall of a killed node; leader; gateway | 55; 65; 110 ms |
| CPU of all servers | 0.5 core: 40,000 socket calls of 7 µs, and 1.2M rows with warm caches |
| Memory of all servers | 120 MiB: 21 MB of state in 3 replicas, 2 gateways and the nodes |
| Login p99 | 150 ms: 1,000 first frames on 8 threads, and two ticks |

## Other figures of 0.3.0 and earlier

The manual of 0.4.0 had these figures, and the goals are those of that time. Unless a section says otherwise, the machine is an otherwise idle
32-vCPU EPYC VM, on which servers and bots get 16 vCPUs each. Bots used `ws://`.

### Harder loads

These are ranges over three runs, with commit d90c5eb and seeds 501 to 503 unless stated.

| Scenario | Verdict | Steady observer p99, ms | Servers' cores | Also |
|---|---|---|---|---|
| `festival_scripts`, six runs at 7850615 | Four pass | 60.3-64.6 | 1.90-2.65 | The other two had **101 and 106 ms**, and are `inconclusive`: the bots lagged by over 2 ms |
| `festival_steering` | Pass | 62.9-69.6 | 2.22-2.53 | 6.0 log bytes per movement event (goal 8) |
| `plaza_2000` | Pass | 63.5-64.4 | 3.87-4.04 | Mean downlink 51 kB/s |
| `one_shard_3x` | Pass | 67.7-70.9 | 6.25-6.89 | 3,000 players |
| `slow_machines`, on 16 vCPUs | Pass | 61.0-63.8 | 1.80-1.97 | 58-65 ms from 3 s after any process turns slow; stalls of up to 1,453 ms before that |

Scripts and steering miss the goal of 60 ms. The goals of 10,000 players on one shard and 5,000 in one plaza are
**missed**; see [scaling.md](../docs/operations/scaling.md).

### On four cores

These ran on cloud machines with 8 vCPUs: 4 for all servers, and 4 for the bots.

**Four cores serve 1,250 players and 75,000 objects** (`four_cores.toml`), with an observer p99 of 63 to 75 ms in five
runs; one of them is `inconclusive`, with a bots' lag of 2.06 ms. With 1,500 players, four runs of five pass (66 to 113 ms).
With 2,000, none of two does. The table has one run each at commit d90c5eb, and all pass.

| Scenario | Observer p99, ms | Cores | MiB | Also |
|---|---|---|---|---|
| `festival_operations` | 73.6 | 2.05 | 651 | With the history and backups running |
| `festival_dormant` | 70.1 | 2.10 | 852 | 5M dormant items |
| `festival_30_nodes` | 75.9 | 2.53 | 1,084 | |
| `handoff_storm` | 88.1 | 1.96 | 595 | 31,138 planned handoffs per second (goal 40,000, **missed**) |
| `idle_city` | 51.5 | 0.37 | 471 | A fiftieth of the players and of the movement |

### Stalls

```sh
scenarios/stalls/measure.js
```

Each row is one run at festival load with 20 injections, at commit d90c5eb, on such a machine with **4 vCPUs for all
servers**. The bots' lag was within 2 ms, and there was no false takeover. Two runs **fail** a gate: that of the
partitioned leader has a steady observer p99 of 121 ms, and that of the killed gateway a view completeness of 0.9988.

| Fault | Longest stall, ms: minimum / median / maximum | Goal | Of untouched players (required 250, goal 100) |
|---|---|---|---|
| Node killed | 91 / 119 / 182 | 100, **missed** | 79 / 115 / 182 |
| Node paused | 324 / 377 / 446 | 400, **missed** | 80 / 113 / 146 |
| Node partitioned | 317 / 363 / 426 | 400, **missed** | 69 / 92 / 121 |
| Node reclaimed | 83 / 100 / 180 | 100, **missed** | The same |
| Leader killed | 72 / 87 / 119 | 150 | |
| Leader paused | 395 / 499 / 710 | 400, **missed** | |
| Leader partitioned | 387 / 501 / 710 | 400, **missed** | |
| Leader killed, losing unsynced writes | 114 / 136 / 186 | 150, **missed** | |
| Leader's disk wiped | 101 / 148 / 262 | 150, **missed** | |
| Leader's disk full | 72 / 82 / 116 | 150 | |
| Leader's syncs delayed by 1 s | 70 / 74 / 88 | | |
| Gateway killed | 202 / 337 / 432 | 150, **missed** | 121 / 194 / **324** |
| Gateway paused | 470 / 532 / 618 | 400, **missed** | 114 / 161 / 225 |
| Gateway partitioned | 563 / 631 / 819 | 400, **missed** | 157 / 199 / **314** |

### Lossy players

The plaza's 400 players had a round trip of 80 ms and 1% loss, in the bots' model, for three runs of 35 s with 0.3.0 on such a
machine. Their observer p99 was 143 to 148 ms over all classes, once each had its second connection. That of the worst
class over the whole run was 187 to 244 ms (goal 190, **missed** in two). The model's losses are independent between
the two connections, which is the best case.

### Dormant objects

One replica with the festival's 60,000 objects, without and with 50,000 offline characters of 100
items each. Medians of 5 before release 0.2.0, on the same machine while it was busy, with the system allocator:
`build/release/bench/micro/dormant_benchmark scenarios/festival_dormant.toml`.

| | `festival` | `festival_dormant` |
|---|---|---|
| Heap of the state, MB | 21 | 94 |
| Checkpoint, MB | 2.9 | 27 |
| Checkpoint pause, ms | 0.5 | 0.4 |
| Checkpoint encoding in the background, ms | 22 | 52 |
| Loading a checkpoint or a snapshot, ms | 40 | 1,180 |
| A new leader's feed index, ms | 2.4 | 2.3 |
| Status, ms | 0.3 | 0.3 |

The items have consecutive ids and differ only in price. Scattered ids and custom fields take more.

### Scripts

One partition with 400 characters on one core, from the input to the serialized batch, without the
log. The range of 3 runs at commit c9db760: `build/release/bench/micro/script_benchmark`. A scripted
transaction also saves its handler's name, which adds 22 to 30 bytes to these sizes.

| Action | Thousands per CPU second | Saved bytes |
|---|---|---|
| `toggle_door`, no scripts | 237 to 285 | 51 |
| `toggle_door`, scripts without its hook | 246 to 292 | 51 |
| `toggle_door` with an empty `before_action` | 148 to 167 | 51 |
| Script that does nothing | 277 to 311 | 45 |
| Script that pays | 192 to 229 | 55 |
| Script that swaps two items, pays, counts and emits an event | 52 to 66 | 147 |
| The same, among 1,000 other handlers | 41 to 65 | 147 |

### Soak

```sh
build/release/nimbara bench scenarios/soak.toml
```

One run of 30 minutes at festival load, at commit 738f3d9, on 16 of the 32 vCPUs while builds and tests
used the rest. It violated no promise and met every required criterion. Its verdict is `inconclusive`,
because the bots' lag had a p99 of 5.9 ms.

| Measure | Result |
|---|---|
| Memory of all servers | 606 MiB at minute 2, 620 MiB at minute 28; peak 628 MiB |
| Largest data directory | 297 to 303 MiB from minute 1 on |
| False takeovers | 0 |
| Stall when the largest node is killed | 120 ms in the first minute (8,204 objects), 113 ms in the last (9,692) |
| Observer p99; longest stall of the run | 78.7 ms; 267 ms |

### Separate machines

The festival's peak ran three times side by side at commit 7850615, as [rehearsals](../docs/internals/scenarios.md#rehearsals) on cloud machines
that were taken as they came. Each had three replicas and **four gateways** of 4 vCPUs, eight nodes of 1, and three load
machines. The network is tunnelled through the machines' own cores, with a round trip of about 2 ms; with two gateways
it added 14 ms in one comparison. Each replica, a gateway and a node turned slow in turn, by delay, loss and CPU.

| Observer p99, ms | Run 1 | Run 2 | Run 3 | Required; goal |
|---|---|---|---|---|
| Healthy | 80 | 75 | 74 | 100; 80 |
| Worst of 15 faults, from 3 s after its onset | **106** | 87 | 91 | 100, **missed** in one; healthy + 10, **missed** |

Run 1 is `inconclusive`, with a bots' lag of 2.2 ms. Two earlier sets of three also missed the 100 ms in one run each;
[journal/real-packet-loss.md](real-packet-loss.md) has every run. With 40 ms between all machines, the replicas
logged no false takeover and no leader change in 30 minutes (commit 96a5762).

The faults below were measured at commits before districts;
[journal/separate-machines.md](separate-machines.md) has those runs.

| Fault of a machine | Longest stall, ms |
|---|---|
| Power loss of the leader | 807, 854 |
| Partition of a gateway | 533, 492 |
| Pause of a simulation machine | 476, 513 |
| Destroyed simulation machine | 527, 462 |
| Power loss of a host with the leader, a gateway and two nodes (earlier commits) | 1,578, 1,530 |
| Power loss of every server for 5.7 s (earlier commits) | 8,291, 8,529 |

### The log alone, and peers

```sh
make compare
```

[bench/peers/README.md](../bench/peers/README.md) has the work and the settings. Figures are medians of
three alternating runs: at commit 096d307 for Colyseus, on a host with CPU steal, and at d90c5eb for Valkey.

| Work | Figure | Peer | Nimbara | Ratio | Goal |
|---|---|---|---|---|---|
| Colyseus: 1,000 players, all see all | Cores | 1.01 | 1.20 | 1.19 | 0.5, **missed** |
| | kB/s per client | 209 | 41.6 | 0.20 | 0.5 |
| | Observer p99, ms | 102 | 62.2 (59.4 to 140) | 0.24 above the tick wait | 0.25, not established |
| Colyseus: 400 players | Cores | 0.57 | 0.56 | 0.99 | 0.5, **missed** |
| | kB/s per client | 85.5 | 17.5 | 0.21 | 0.5 |
| | Observer p99, ms | 64.9 | 54.3 | | Lower |
| Valkey: three synced copies, saturated | Events per second | 3.82M | 19.9M (19.7 to 22.4) | 5.2 | 2.5; 20M is **missed** |
| Valkey: 1.2M events per second | Commit p99, ms | 5.09 | 2.44 | 0.48 | 0.5 |

Colyseus saves nothing, while Nimbara's figures include three synced replicas. At 1,000 players the
load generators lagged by 10.9 ms (Colyseus) and 1.0 ms (Nimbara) at p99, which favours Nimbara by more than that
ratio's margin. Much of the throughput ratio is event size: 2.9 bytes against 32. Each event changes a velocity, but
no heading. The limit is the leader's one thread.

## Release 0.5.0

Each run is `nimbara bench` on an otherwise idle 32-vCPU EPYC VM, without a warmup. No run was left out, and none had a false takeover.
Times are in ms. The stages are `step`, `commit`, `frame_wait` and `frame_round`. The faults are a killed, a paused and a reclaimed node,
a killed leader and a killed gateway; the reclaim's window includes the leader's kill. A dash is a metric that the version lacks.

### The festival of three versions

The tag `baseline` (f90bbd4), 0.4.0 (ab4cb45) and 6f1da631 ran in that order for each seed. Only 6f1da631 has TLS.
[frame-writers.md](frame-writers.md#results) has a comparison with TLS on both sides.

| Run; seed | Verdict | Observer p99: steady; all samples; moves | Buy, give, trade, door | Cores; MiB | Stage p99s | Downlink, kB/s: plaza mean; maximum | Login p99 | Clock rate | Completeness | Saved, M/s | Bots' lag; decode lag | Unaffected stall | Stalls of the faults |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| f90bbd4; 9904 | Pass | 68.14; -; 67.43 | 67.1, 67.9, 66.5, 68.1 | 2.103; 606.9 | 3.6; 9.74; 14.4; 11.1 | 65.7; 87.4 | 384.8 | 0.9955 | 0.999998 | 1.06 | 0.817; - | 172 | 115, 421, 226, 226, 194 |
| f90bbd4; 9905 | Pass | 69.18; -; 67.79 | 68.6, 67.6, 67.1, 68.2 | 2.09; 606 | 3.92; 9.74; 14.4; 11.1 | 65.2; 85.7 | 430 | 0.9951 | 0.999995 | 1.06 | 0.864; - | 182 | 98.1, 469, 179, 179, 138 |
| f90bbd4; 9906 | Pass | 67.35; -; 66.62 | 66.1, 66.5, 66.3, 67.2 | 2.028; 605 | 3.6; 9.33; 13.2; 10.6 | 64.8; 85.6 | 372.5 | 0.9952 | 0.999997 | 1.06 | 0.762; - | 117 | 114, 463, 195, 195, 174 |
| ab4cb45; 9904 | Pass | 62.45; 63.48; 60.41 | 60.1, 59.7, 59.5, 59.5 | 2.101; 695.7 | 2.14; 4.28; 4.28; 11.1 | 32; 48 | 457.9 | 0.9958 | 0.999993 | 1.06 | 0.185; 3.5 | 130 | 71.3, 390, 82.4, 78, 150 |
| ab4cb45; 9905 | Pass | 61.22; 121; 60.43 | 59.4, 59.8, 59.6, 59.9 | 2.037; 670 | 2.54; 4.1; 3.76; 11.6 | 31.8; 46.4 | 424 | 0.9956 | 0.999994 | 1.06 | 0.179; 3.3 | 113 | 95.4, 407, 79.3, 78.3, 155 |
| ab4cb45; 9906 | Pass | 60.26; 60.73; 59.92 | 59.3, 59.5, 59.3, 59.5 | 2.045; 679 | 2.14; 3.92; 4.87; 11.1 | 31.5; 46.7 | 412.9 | 0.9958 | 0.999989 | 1.06 | 0.183; 3.03 | 123 | 70.7, 383, 66.2, 68.1, 166 |
| 6f1da631; 9904 | Pass | 67.5; 79.6; 67.69 | 62.2, 62.2, 62.3, 62.9 | 1.994; 723.5 | 2.54; 4.47; 3.92; 22.2 | 50; 70.3 | 670.4 | 0.9958 | 0.999984 | 1.06 | 0.623; 7.26 | 121 | 123, 315, 101, 101, 279 |
| 6f1da631; 9905 | Pass | 68.09; 68.35; 66.05 | 60.4, 61.1, 60.9, 61.7 | 1.829; 717 | 2.44; 3.76; 2.54; 20.3 | 50.3; 70.3 | 629.5 | 0.9957 | 0.999991 | 1.06 | 0.62; 5.8 | 111 | 108, 378, 117, 117, 238 |
| 6f1da631; 9906 | Pass | 67.91; 98.73; 67.01 | 61.6, 63, 62.4, 62.9 | 1.982; 728.4 | 2.14; 4.1; 2.54; 20.3 | 49.7; 69.2 | 674.9 | 0.9958 | 0.999987 | 1.06 | 0.626; 6.28 | 163 | 106, 383, 102, 102, 253 |

### Ranges of the three versions

The three versions ran alternately, with the same seeds. All nine runs pass. **The bots of the two earlier versions have no TLS,** so those servers do less work.

| Measure | Tag `baseline` (f90bbd4) | 0.4.0 (ab4cb45) | 0.5.0 (6f1da631) |
|---|---|---|---|
| Observer p99, steady, ms | 67.4-69.2 | 60.3-62.5 | 67.5-68.1 |
| CPU of all servers, cores | 2.03-2.10 | 2.04-2.10 | 1.83-1.99 |
| Peak memory, MiB | 605-607 | 670-696 | 717-728 |
| Mean downlink in the plaza, kB/s | 65-66 | 32 | 50 |
| Stall of a killed gateway, ms | 138-194 | 150-166 | 238-279 |

Release 0.5.0 uses 3% less CPU than 0.4.0 at the median, and is **worse in the other four measures**. With TLS on both sides,
the p99 of commit d2724bdc was [4 ms above](frame-writers.md#results) that of 0.4.0's design at the median.

### Harder loads at 6f1da631

These ran on the same VM, after the festival of each seed.

| Run; seed | Verdict | Observer p99: steady; all samples; moves | Buy, give, trade, door | Cores; MiB | Stage p99s | Downlink, kB/s: plaza mean; maximum | Login p99 | Clock rate | Completeness | Saved, M/s | Bots' lag; decode lag | Unaffected stall | Stalls of the faults |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `one_shard_3x`; 9904 | Pass | 88.42; 88.42; 88.9 | 80, 82.4, 78.4, 80.5 | 7.263; 1827 | 3.6; 8.19; 10.6; 24.2 | 77.9; 106 | 2153 | 0.9955 | 0.999774 | 3.18 | 0.64; 3.6 | 144 |  |
| `one_shard_3x`; 9905 | Pass | 73.24; 73.24; 71.85 | 70.7, 71.3, 70.8, 71 | 6.179; 1825 | 2.9; 7.19; 10.2; 21.2 | 76.9; 105 | 2029 | 0.9958 | 0.999887 | 3.18 | 0.625; 2.99 | 118 |  |
| `one_shard_3x`; 9906 | Pass | 76.44; 76.44; 73.94 | 72.4, 73.5, 72.6, 73.4 | 6.784; 1826 | 3.16; 7.51; 10.2; 21.2 | 77.3; 104 | 2037 | 0.9957 | 0.999874 | 3.18 | 0.638; 3.65 | 123 |  |
| `plaza_5000`; 9904 | Fail | 362.5; 362.5; 384.6 | 336, 344, 338, 354 | 14.66; 1627 | 28.8; 39; 57.5; 106 | 153; 229 | 2729 | 0.988 | 0.874482 | 1.14 | 1.45; 435 | 885 |  |
| `festival_level`; 9906 | Pass | 73.12; 72.9; 66.73 | 62.1, 61.3, 62, 62.1 | 2.159; 1218 | 4.1; 4.1; 3.76; 20.3 | 60; 82.6 | 594.3 | 0.9953 | 0.999982 | 1.06 | 0.622; 6.26 | 131 | 106, 334, 110, 110, 236 |

`plaza_5000` violated P23 (completeness) and P24 (19.75 steps per second), and its decode lag makes it invalid. During the three runs of 6f1da631 with
seed 9904, the vCPUs waited 58 s for the host, against 7 and 15 s with the other seeds. That seed has the worst run of `one_shard_3x`,
but the wait was not recorded per scenario.

### Records and four cores at af17dddf

These ran on another such VM. The servers' and the bots' sources are the same as at 6f1da631.

| Run; seed | Verdict | Observer p99: steady; all samples; moves | Buy, give, trade, door | Cores; MiB | Stage p99s | Downlink, kB/s: plaza mean; maximum | Login p99 | Clock rate | Completeness | Saved, M/s | Bots' lag; decode lag | Unaffected stall | Stalls of the faults |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `festival_records`; 9901 | Pass | 83.83; 84.25; 81.88 | 83.8, 79.9, 78.8, 77.6 | 2.749; 1074 | 1.72; 3.92; 2.65; 20.3 | 53; 70.7 | 691 | 0.9953 | 0.999973 | 1.07 | 0.623; 6.12 | 122 | 127, 318, 103, 105, 187 |
| `festival_records`; 9902 | Pass | 83.61; 82.72; 82.07 | 82.9, 81.4, 82.5, 79.1 | 2.68; 1083 | 2.14; 3.92; 2.65; 19.5 | 52.2; 72.3 | 699 | 0.9946 | 0.999975 | 1.07 | 0.623; 6.01 | 120 | 222, 386, 115, 115, 244 |
| `festival_records`; 9903 | Pass | 85.28; 85; 80.95 | 85.3, 78.4, 78.6, 77.2 | 2.558; 1079 | 2.05; 3.76; 2.44; 20.3 | 51.8; 70.6 | 663.5 | 0.9958 | 0.999986 | 1.07 | 0.622; 5.6 | 138 | 142, 400, 114, 114, 190 |
| `four_cores_2x`; 9901 | Fail | 103.7; 103.7; 110.8 | 99.4, 102, 98.5, 103 | 2.833; 823.5 | 6.32; 5.31; 10.2; 35.7 | 60.3; 68.6 | 1471 | 0.9953 | 0.999715 | 2.12 | 0.619; 1.48 | 172 |  |
| `four_cores_2x`; 9902 | Fail | 254; 254; 228.7 | 224, 211, 222, 220 | 3.08; 824 | 8.93; 9.33; 15; 55.1 | 60.8; 133 | 1753 | 0.9955 | 0.990095 | 2.12 | 0.64; 1.55 | 368 |  |
| `four_cores_2x`; 9903 | Fail | 127.4; 127.4; 129.3 | 114, 119, 116, 116 | 3.093; 818.9 | 7.51; 6.89; 12.1; 39 | 61.7; 138 | 1967 | 0.9952 | 0.99946 | 2.12 | 0.622; 1.47 | 186 |  |

From second 45, when the million records exist, the steady observer p99 of `festival_records` was 66.8, 66.6 and 66.6 ms.
Every run of `four_cores_2x` failed the observer p99, and that of seed 9902 also P23 (completeness).

`festival_scripts`, `festival_records_10m`, `steering_5x` and `one_shard_10x` did not run, and the level and the plaza ran once, for lack of time.

### Two further runs with a level, at 4eeb242b

`festival_level` passed twice more on another idle machine, with 32 Intel Xeon vCPUs. Seeds 9951 and 9952 had a steady observer p99 of 85.7 and 67.5 ms,
2.09 and 2.05 cores, and a longest stall of 356 and 355 ms. The flat city did not run on that machine.

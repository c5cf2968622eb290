# Figures of each release

[Release 0.5.0](#release-050) has the runs behind `docs/performance.md`. The other sections have figures of 0.3.0 or earlier, without TLS,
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

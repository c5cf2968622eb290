# Movement rows: motion blocks and implied steps

**Problem.** A row cost 50 to 70 ns in each of six processes, and with 520,000 NPCs rows were 62% of the
leader's thread. 98% of the festival's rows carried only an id and an epoch. The steering festival had a p99
of 74 ms, and the log alone saved 15M steering events per second.

| Goal | Result of these changes alone |
|---|---|
| At most 8 log bytes per steering event | 6.0 (was 7.7). The straight festival takes 0.66 (was 2.8). |
| The log alone at 20M steering events per second | **Missed:** 18.1, 15.3, 19.5M (was 13.6, 13.6, 14.9M on that machine) |
| Steering festival's p99 at 60 ms | **Missed:** 65.2, 74.9, 60.7 ms (was 82.0, 77.0, 77.0) |

Variants alternated. *Large* is a 32-core EPYC VM with some steal, *small* an idle 8-vCPU VM, and *loaded* a
32-core VM with a load average of 40 to 110, where only CPU times and their ratios mean anything.

## Roofline

| Work per row | ns |
|---|---|
| Update a 128-byte object and a 24-byte entry, prefetched, in random order: 32,000; 300,000 objects (loaded) | 27; 34 |
| The same in memory order | 16; 14 |
| Decode three varints, about 10 cycles each because each length depends on a load (estimated) | 8 |
| Update 32 bytes in sequence (estimated) | 3 |

So any design that visits the `Object` stays near 30 ns. One that doesn't has a floor of about 11 ns for a
steering row, and of almost nothing for a uniform one.

## The designs in the log

**Column blocks** keep the poses of each slice together, and check a slice by comparing its id and epoch bytes
with the block's. Every non-const access to an object releases it from its block. So no rule has to know about
blocks, and a grant can't leave a stale one. A member is one 32-byte struct, not six columns, because decoding
is serial anyway. A whole batch is checked before anything moves, which removed the undo log.

**Implied uniform motion** has two parts. A slice omits the keys that the previous step had, and then its
changes if there are none. A block only counts such steps, up to the first that could take a member out of its cell.

`apply_benchmark`, small, cold caches, CPU ns per row with parsing. Each pair of rows is one comparison, and
the two ran on different VMs.

| Variant | Straight | Steering | Bytes per row |
|---|---|---|---|
| Row loop | 34.0, 36.1, 31.7 | 49.7, 48.2, 45.3 | 2.62; 7.36 |
| **Both** | 17.3, 15.4, 17.1 | 32.9, 32.5, 29.1 | 0.56; 5.69 |
| Blocks alone | 25.6, 25.4, 22.3 | 32.9, 33.9, 29.6 | 2.62; 7.36 |
| **Both** | 16.8, 13.7, 17.6 | 24.6, 25.5, 26.6 | 0.56; 5.69 |

The festival's peak for 12 s, small, with 4 vCPUs for the servers. The VMs of the first and the
last row were too slow for the load, and most of their runs missed the 100 ms.

| Load | Variants | Cores | Observer p99, ms |
|---|---|---|---|
| Straight | Row loop; blocks alone | 2.89, 2.83, 2.73; 2.70, 2.87, 2.86 | 147, 139, 94; 123, 106, 108 |
| Straight | Blocks alone; both | 2.23, 2.24, 2.27; 2.09, 1.98, 2.20 | 65.7, 68.0, 67.9; 66.7, 64.8, 64.8 |
| Steering | Blocks alone; both | 2.89, 2.64, 2.78; 2.79, 2.53, 2.58 | 165, 110, 88; 143, 74, 84 |

Blocks alone show no gain in the festival's total, in which the log's rows were about 0.2 core. Both were
kept, since each helps the apply on both loads. Blocks are commit a0e5c88, and nodes omit keys from b778706.
"Blocks alone" is the former with `max_implied_step_count = 0`.

**Not built: a moving set per partition,** which the first prototype had, at 6 ns per row and a log 12 times
smaller. Its steps name no epochs, every mirror would need the set and its removals, a replayed feed would
depend on the subscriber's state, and it gains nothing for steering. Omitted keys are only a compression of
one session's records. The log restores them before it checks them, and the feed gets whole slices.

**Costs.** The steering festival's memory rose from 836, 822, 840 to 883, 855, 852 MiB. A lookup of a moving
object has three more dependent loads, and a checkpoint must first write all blocks back. The first version
did that for each `get_elements`, which the census called in every poll: it was a fifth of the leader's
thread with 520,000 NPCs. Partial scans now use `get_element`.

**What is left.** About one straight slice in six gains or loses an object in each step. Rebuilding those
blocks decodes keys three times, and is 60% of the remaining time. I had estimated 5 ns per straight row.

## The log alone

The benchmark does steer: every row changes both components of the velocity. It changes no heading, so an
event takes 2.9 bytes (was 4.7) where the steering festival's takes 6.0. Blocks alone reached 15.1, 16.3 and
18.2M events per second, large.

20M/s leaves the leader's thread 50 ns per event. Its profile with both designs, loaded, setup included:

| Share | Work |
|---|---|
| 23% | Kernel |
| 20% | Rows (was 48%) |
| 17% | Copies, allocation and Protobuf |
| 13% | TLS |
| 12% | Scans of the world, with their write-back |

These runs precede the sampled census and the sender threads, which remove most of the scans and move the
sends off that thread. Three runs with the sender threads ended with a change of the leader, and gave no figure.

## The node

The steering festival's latency was not the log's. A profile had about 1,200 ns per NPC in the node's step
(loaded), and 100 ns per row in each replica. Every step followed `Object::data` to the links and the server
section, parsed the route and called `atan2` twice. The node now keeps the course until the NPC changes, and
computes in the heading's units, with one `atan2f` and one `sincosf`.

`step_benchmark`, small, ns per NPC:

| Variants | 6,500 weaving NPCs | 52,000 straight NPCs |
|---|---|---|
| Before; kept course, and omitted keys | 898, 852, 898; 254, 215, 263 | 44, 42, 42; 51, 45, 47 |
| That; one row buffer instead of one per cell | 199, 239, 246; 187, 214, 240 | 37, 42, 45; 35, 43, 41 |

Omitting keys costs the node about 5 ns per row. The single buffer gains little more than the noise. Half
of a weaving step is now trigonometry and random numbers, which are the game's own work.

The steering festival with all of the above, large, beside another festival: moves p99 62.3, 68.0, 61.5 ms
(was 76.0, 69.9, 74.6), and 2.42, 2.73, 2.28 cores (was 3.91, 3.46, 3.49). The straight festival started
at 61 ms, so what remains is not specific to steering.

Parsing in `refresh_root` and `copy_saved_state` was suspected too. All calls of `get_server_state` were 0.06%
of a straight festival's samples, and `get_motion` 0.07%. Only the second call of the latter was removed.

**Not built: blocks in the node.** More than a third of the cells have a leg that ends or an NPC that crosses
in each step, and `find_nearby` reads every pose. The gain would be at most 0.06 core at festival load.

## The mirrors

A gateway's views read objects on several threads, so a mirror can't compute poses on access, and keeps the
floor of about 30 ns. It now remembers the indexes of recent slices, and verifies each by the id in its element.
`apply_benchmark`, cold caches, ns per row:

| Objects, machine | Load | A lookup per row | **Remembered indexes** |
|---|---|---|---|
| 60,000, small | Straight | 39, 42, 45 | 28, 30, 28 |
| | Steering | 40, 46, 66 | 35, 37, 36 |
| 520,000, small | Straight | 30, 27, 50 | 23, 38, 17 |
| | Steering | 66, 72, 31 | 46, 66, 45 |
| 520,000, loaded | Straight | 72, 78 | 53, 61 |
| | Steering | 90, 87 | 67, 73 |

Those VMs' speed varied twofold. Relative to the log's unchanged apply in the same run, the mirror gained
10 to 22% with 60,000 objects and 3 to 38% with 520,000. A varint reader without a branch per byte gained
nothing measurable in the mirror. In the roofline loop, touching one cache line per object instead of two
gained 2 to 8 ns, and an earlier prefetch of the gateway's own entry 3 to 5; neither was built. Memory order
would halve the floor, but an index can't change while views refer to it.

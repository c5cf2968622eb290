# Stable keys and packed columns for movement

**Problem.** With 520,000 NPCs, movement rows took more than half of the leader's thread, and the nodes took 1.3 to 2.0 cores.
About one slice in six gains or loses an object in each step. Such a slice repeated all its keys, and the log rebuilt its
[motion block](motion-blocks.md). The feed restored every slice's keys for each gateway, and so had 6 to 8 times the log's bytes.

The last commit of the old path is d7991c2b, and the switch is 0cab0be1.

| Goal | Result |
|---|---|
| 4 log bytes per steering event | 3.63 (was 5.93). A straight event takes 0.07 (was 0.51). |
| 3 to 5 ns per row in a replica, as in a prototype without parsing or checks | **Missed** on a busy machine: 10 straight and 18 steering (were 23 and 31) |
| 0.6 core for the nodes' 520,000 NPCs, or 58 ns per row | **Missed** on a busy machine; see "The node" |

All times are CPU times on a busy 32-vCPU EPYC VM with a load average of 30 to 170. Variants alternated, and their times
varied twofold. Nothing was measured on an idle machine or at full size.

## Design

The keys of a slice stay a compression of one session's records: the verdict is that of checking every row. So the checker and
the audit expand steps without any object's state, and old records need only a converter.

These options were reasoned about, not measured:

| Option | Why not |
|---|---|
| Membership as state that a grant edits | Every rule and both oracles would have to know it. A vacant row gives the same fencing. |
| Moving the last row into a leaving one | It saves a copy of half a slice, but ascending ids exclude duplicates and keep the checkpoint's format. |
| Sending the keys with each snapshot | Replays and holder topics send slices without a snapshot. A record of the sent versions per subscriber needs no such cases. |
| A shared key list per slice | It costs 10,000 reference counts per step. The steps of a partition share one append-only buffer instead. |
| Headings as differences | No expansion could be done without the objects. |

**Bytes.** One width per column would take about 10 + 10 + 16 bits, because a few vehicles widen every entry. The encoder
therefore divides the velocity changes into a narrow dense column and a wide sparse one. **Half a byte of the gain comes from
the NPCs, not from the codec:** they now choose headings in units of 0.09 degrees, which take 12 bits. With 16-bit headings
the same load would take about 4.1 bytes.

## The replica and the mirror

`apply_benchmark`, cold caches, ns per row:

| Variant | Log, straight | Log, steering | Mirror, straight | Mirror, steering |
|---|---|---|---|---|
| Old path | 23.3, 16.9, 25.7 | 31.2, 30.6, 61.9 | 37.1, 34.0, 51.5 | 32.3, 33.9, 75.7 |
| Edits and columns; 32-byte members | 10.9, 8.9, 12.4 | 25.9, 25.1, 28.6 | 30.6, 21.1, 43.1 | 36.5, 31.9, 30.6 |
| **That; three arrays per block, and an inlined decoder** | 10.1, 10.4, 17.7 | 18.0, 18.4, 36.2 | 20.6, 28.3, 50.8 | 25.9, 25.7, 68.7 |

The feed takes 0.13 bytes per straight row and 3.69 per steering one, where rows with keys took 2.62 and 7.36.

I had expected one struct per member to suffice. Nearly half of the decoder's samples were then on the member's first load.
A steering step now touches 18 bytes per row. The last two changes were not measured separately, and the third round reversed their order.

What remains is cache misses: an edit moves three arrays and copies the keys, and an entering object loads its `Object`.
The mirror still writes every `Object`, because views read them. The posture grew `Object` from 128 to 144 bytes.

## The whole system

A quarter of `one_shard_10x.toml` (130,000 NPCs, 250 players, 3 nodes) ran for 24 s on four shared vCPUs. No run met every
criterion. The new build also had the feed's own thread. Times are `perf` samples in the movement functions, divided by the run's mean row rate.

| Load | Path | Replica, ns per row | Node, ns per row | Lowest clock rate |
|---|---|---|---|---|
| Straight | Old | 22, 24, 18 | 94, 122, 75 | 0.971, 0.989, 0.993 |
| | New | 14, 13, 14 | 73, 78, 85 | 0.989, 0.991, 0.994 |
| Steering | Old | 57, 60, 49 | 223, 191, 211 | 0.46, 0.51, 0.67 |
| | New | 36, 33, 32 | 186, 136, 120 | 0.85, 0.94, 0.97 |

**The first version collapsed under overload,** to a clock rate of 0.1. A node that was late for its early step put the NPCs
into the ordinary batch, whose previous step has none of their keys. Every NPC then entered a slice again, which took two thirds
of the replicas' time and made the next step late too. A late node now sends both batches together.

## The node

NPCs step in memory order instead of cell order, and a straight row only compares its key and cell. A steering NPC uses a
polynomial and a table instead of `atan2f` and `sincosf`, which were 14% of the node's samples, and skips the clipping at the bounds, which was 10%.

I had estimated 10 ns per straight row, and trusted the hardware to prefetch. The loop took 65 ns, two thirds of it in loads of
the `Object` and its `RootState`. With explicit prefetches it took 38 and 52 ns, but a run without them in between took 46, so that gain is not established.

**Not built: blocks in the node.** They would leave a straight NPC untouched until its leg ends, and are the remaining large gain.
`find_nearby` and the handoff planner read every pose, so they need a spatial index first.

The lead of the early step is four times its smoothed duration, between 30 and 80% of a slot. The factor counts the node, the
replication, the apply and the mirror; it was not tuned, and its gain was not measured. `step_benchmark` gave no usable figure
for either path: with 52,000 NPCs it reports 1 ms per poll, whether or not they steer.

# What a slot costs the leader

## Problem

`one_shard_3x.toml` (3,000 players, 180,000 objects, 24 nodes, 6 gateways) had an observer p99 of 138 to
240 ms on an idle machine, and a p99 of 51 ms from a client to its node. The leader held a move for at
most 24 ms, so something else delayed it by half a slot, and it missed its step.

All profiles here are `perf` samples of 2 or 3 s on a 32-core VM **that other work kept busy**, one run
each. They show shares, not times. At e9a0c7a the leader's thread was 88% busy and the gateways' main
threads 67 to 80%. The leader had no regular idle period in a slot, and applied all committed batches in
one poll. We infer that moves waited behind the NPCs' early batches, in both processes.

| Share of the leader's thread, % | e9a0c7a | f3f9be2 |
|---|---|---|
| Movement rows; later also the write-back of objects that anybody reads | 28 | 24 |
| Feed | 17 | 13 |
| Kernel | 12 | 15 |
| TLS and event loop | 7 | 6 |
| `memmove` | 6 | 5 |
| Inputs | 7 | 5 |
| Other Protobuf code | 7 | 7 |
| Characters' trails | 3 | 2 |
| Census and tally | 1 | 4 |
| Allocation and the rest | 13 | 20 |
| **Busy fraction of the thread** | **0.88** | **0.68** |

The second column includes the new rows, feed, views and transport, and design 4.
Its run was disturbed into 28 moves
of partitions and 2,601 gateway switches, which an idle machine need not have.

## Roofline

For 10,000 players, 520,000 moving NPCs, 12 nodes and 6 gateways, per slot of 50 ms. These are estimates
from unit costs on this kind of VM.

| Work | Count | Unit cost | ms |
|---|---|---|---|
| Route a move | 10,000 | 20 ns | 0.2 |
| Apply a player's row, extend its trail, route its pose | 10,000 | 3 cache misses of 100 ns | 3 |
| Step an NPC | 520,000 | 6 ns | 3.1 |
| Validate and route a slice | 10,000 | 3 cache misses | 3 |
| Send or receive: 70 actions with their handoffs, 2 commits, moves and heartbeats | 700 | 8 µs | 5.6 |
| Copy and encrypt the feed | 2.5 MB | 1 ns per byte | 2.5 |
| Sum | | | 17 |

So one thread could carry that load at a third of its time, and 3,000 players at a tenth. The measured
thread is several times above that. Its profile is flat, and the hot instructions that we annotated are
all dependent loads: a slot's data has left the cache before the next slot. One hash lookup per slice
cost about 780 ns on the busy machine.

## Design 1: fewer messages (ec9b823, eb8b892)

- **Packed moves.** The leader reads a move's character and length, and appends its bytes to the owner's
  queue. Scanning Protobuf's wire format would have needed no new format, but would forward a malformed
  input, on which a node drops its connection.
- **Gateways collect moves** instead of sending them every millisecond. Four times a second a gateway adds
  its clock to a message, and the leader answers with the time on that clock at which the message would just
  have met the step. That needs no estimate of the round trip. A request that waited in a queue gives too early
  a deadline, after which moves would be held for the *next* step. So a gateway meets all of its last 16
  deadlines, and sends each request at once, at a phase that rotates.
- **Both hops wait for three quarters of the remaining time,** not half.
- **The batches of a step share one append.** The leader waits until every partition has sent one, but for at
  most 1 ms, or 2 ms for early batches. Gateways wait for the last batch anyway.
- **The heartbeat reply replaces `Saved`** for a step that is on time. `Saved` still precedes any message for
  the node, which ignores a message id until it knows that its consumption is saved.
- **Records are proposed as they were received.** They are still parsed twice. The first parse keeps
  malformed bytes and foreign session ids out of the log, and no function of either parse had more than
  0.6% of the thread. Keeping parsed records until their commit was not built.

eb8b892 against its base, alternately, with seeds 201 to 203 and runs of 12 s. The base already had the
leader's longer wait. The parts were not measured separately.

| Load and idle machine | | Observer p99, ms | Moves' p99, ms | Servers' cores |
|---|---|---|---|---|
| `one_shard_3x`, 32 cores | Before | 229, 163, 160 | 209, 145, 140 | 7.50, 8.33, 8.48 |
| | After | 116, 122, 117 | 117, 121, 119 | 7.45, 7.85, 7.66 |
| The festival's peak, 8 vCPUs | Before | 102, 93, 69 | 88, 73, 66 | 2.36, 2.33, 2.22 |
| | After | 85, 69, 78 | 70, 67, 70 | 2.13, 2.13, 2.15 |

All six runs of `one_shard_3x` also missed the view completeness of 0.999. At cc00b92 the festival's leader
sent 2,300 and received 1,700 TCP segments per second on the busy machine, against 3,900 and 2,600 at 776c976.
That includes the transport's coalescing. Actions are still relayed one by one.

## Design 2: no scans (00fb1e5, ab726c4, e21ee07)

`ObjectTally` follows the applied records on every replica, at about 20 bytes per live object. It has exact
totals per session and partition, the online players and the state's size. A new leader measures nothing,
and the limit on imports no longer needs a margin for a scan in progress.

Positions and velocities change without a listed change, so the census and the number of moving objects
use a stratified sample. Its elements stay the same, so its error does not flicker. A sample could miss
the few objects whose scripts overload a partition, and the census then reads all.

`dormant_benchmark scenarios/one_shard_10x.toml`, medians of 5, on the busy machine. Its 600,000 objects are
in no motion block, so a running replica adds their write-back to each figure.

| Operation, ms | Every object at once | Now |
|---|---|---|
| Census, with a sample of 8,192 | 17.3 | 0.8 |
| Status | Not measured | 0.06 and 0.09 |
| Checkpoint pause, two runs | 19.5 and 30.7 | 8.2 and 14.7 |

**A wrong guess:** the first sample had 1,024 objects per node. With 24 nodes that was a seventh of the
world in random order, and its share of the thread was *higher* than the sequential scan's had been. It now
has 256 per node, which halved the share of write-backs, from 8.6% to 4.1%.

**The checkpoint's pause is halved, not gone.** The objects are copied in slices beforehand, so the final
assignment has no page faults and changes few reference counts; it is bound by memory bandwidth. Tracking
dirty objects would gain nothing, because nearly all move in every step. No pause at all needs motion blocks
that a snapshot can share. A snapshot for a lagging follower, a takeover and a status with objects still
visit every object at once.

## Design 3: overlapping the cache misses (13a0111)

A loop that only looks up and prefetches now precedes the loops over slices' topics and characters' trails.
With 3,000 players on 8 nodes, their shares fell from 7.7% to 1.8% and from 7.0% to 2.3%. The second profile
had a fifth of its samples in feed snapshots, which lowers its shares by as much. The same for moves' owners
(e21ee07) gave 2.2% instead of 3.2% for the lookup, which is within the noise.

## Design 4, rejected: moves between the batches (cc00b92, reverted in 19548b4)

A replica applied at most 8 entries per poll, so that moves would be relayed between the NPCs' batches. We
expected a shorter tail at no cost. The load is `one_shard_10x.toml` with every count and area halved: 5,000
players, 10 nodes, 8 gateways, runs of 12 s, seeds 201 to 203, alternately on an idle 32-core machine.

| | Observer p99, ms | Moves' p99, ms | `step` p99, ms | `commit` p99, ms | Servers' cores |
|---|---|---|---|---|---|
| **No limit** | 138, 113, 131 | 133, 114, 128 | 163, 97, 115 | 240, 178, 194 | 11.0, 10.3, 11.0 |
| 8 entries | 1,170, 1,219, 815 | 757, 973, 651 | 29, 55, 21 | 404, 441, 299 | 12.0, 12.0, 11.4 |

The stage timers include the setup. The limit did make the leader read its sockets sooner, as `step`
shows, but the log fell behind, and the clock rate dropped to 0.8 in two runs. The likely cause is that a poll has
a fixed cost, a write to each peer with new data. Without a limit a backlog makes polls larger and so cheaper per
entry; with one, nothing shrinks the backlog. Neither the simulator nor the runs on the busy machine revealed this.

## Result, and what is left

**10,000 players on one shard is not reached.** 5,000 missed the 100 ms, as the first row shows, and two of
those runs also missed the view completeness. That was before design 3 and before gateways divided a district by
area. `one_shard_10x.toml` has run only on separate machines (below), and its numbers of nodes and gateways are a guess. At 2.2
cores per 1,000 players it needs 22 for the servers, and the machine gives them 16.

- With 4,000 players and 6 gateways, before that division, mirroring NPCs' rows was 44% of the busiest gateway's
  main thread, which reads no moves meanwhile.
- The NPCs step 15 ms before the slot at any load. Once the leader and a gateway together need longer
  for their rows, moves miss the step, which costs a whole slot.
- A first subscription builds its snapshot in one poll. In an overloaded run that was half of the leader's thread.

## 10,000 players on separate machines

`one_shard_10x.toml` ran once at 96a5762 on 18 machines of 8 vCPUs: three replicas, six gateways, three
with four nodes each, and six for the bots. All 10,000 players logged in. The run was stopped without a check,
because the gateways were 6 to 9 s behind. The leader's thread was saturated, and the followers' were 60 and
70% busy. The network was a limit as well: its tunnel, one thread per machine, was 71 to 100% busy on
every gateway and load machine. So this shows that one leader does not carry the load there, but not by how much.

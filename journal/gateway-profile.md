# What a client costs a gateway

## Problem

With 3,000 players, gateways took [68 µs per client and slot](ten-thousand-players.md), and a round's p99 was 30 ms. The aims were 45 µs and 15 ms.

All runs here had 1,000 light bots on `wss://`, with three Xeon vCPUs for the servers and three for the bots, on a machine that compilers shared.
**No full-size run was made.** On this processor the unchanged b6f8b341 already needed only two thirds of the EPYC's time:

| Load, one run each | µs per client and slot | Round p50; p99, ms | Own code; kernel; OpenSSL, % |
|---|---|---|---|
| Festival: a third of `one_shard_3x` | 44.6 | 13.8; 25.3 | 56; 22; 11 |
| Sparse: 88,000 NPCs on 27 km², no crowd | 42.1 | 13.8; 31.4 | 58; 23; 11 |
| Plaza: all players, and 4,000 NPCs that start among them | 47.6 | 17.1; 26.4 | 50; 24; 14 |

The mirror's steps are 11% at the festival and 17% in the sparse city. No other function has 4%. The three loads cost nearly the same per client,
so threads still get equal numbers of sessions.

## Small changes

Whole runs of one binary differed by 30%, which hides any small gain. So a patched gateway drew a random subset of the changes every four slots, and logged its thread's
CPU time. A linear regression over three runs gives each change's own effect, with a standard error of 0.4 points.

| Change of the CPU time, % | Festival | Sparse |
|---|---|---|
| **A step reads the move sequence only if it changes it** | -1.1 | -2.2 |
| **The connection is prefetched while its input is parsed** | -0.7 | -1.0 |
| **Half of the `SSL` object is prefetched** | -0.8 | -0.8 |
| A sixth of it, compared with that half | -0.4 | +0.1 |
| No `ERR_clear_error` before a read | -1.1 | -1.0 |
| 32 `recv` calls, and then their decryption | -0.9 | -0.9 |
| 16 frames, and then their encryption and `send` | -0.4 | +0.2 |
| The next session is prefetched in a round's first pass | -0.7 | -0.1 |
| Sessions in Morton order, with the time of the sort | +0.5 | -0.2 |
| Packed rows compiled for AVX2 | -0.2 | +0.6 |
| Room for the WebSocket header in each message | -0.4 | -0.2 |
| No eager encoding of a crowd's near rows | -0.7 | +0.1 |
| No prefetch of the next session while frames are sent | +0.2 | +0.8 |
| No prefetch of the tiles' states | +0.7 | +2.9 |

The bold ones were kept: 3 to 4% together. Without `ERR_clear_error`, another connection's error could end a healthy one. Batched reads need a second read path.
Huge pages (`thp:always`) gave 44.8 µs against 44.6 in one pair of runs, for 143 MiB more.

The guess was that the layout of sessions and the order of work waste a third of the time. They don't. The miss on the move sequence looked like 44% of its
function in `perf annotate`, and was worth about half of that. What remains is a mirror in columns, which was not built.

## Threads by the duration of rounds

A round of 500 clients takes 14 ms, so a p99 of 15 ms needs twice the threads.

| Rule for a further thread | Result |
|---|---|
| Rounds take over 11 ms (27dab7f5) | The festival's two gateways moved 563 sessions to new threads. In one run they took 1,072 µs per player-second against 874 to 940 in three runs without a split, and the replicas 384 against 327. With 10,000 players on separate machines, gateways started a sixth and a seventh thread under load, to gain 2 ms. |
| **It shortens the rounds by 9 ms** | The second thread starts at 18 ms, and the third at 27. Not timed. |

So **the aim of 15 ms is missed**, in favour of the limit on CPU time. `--sessions-per-thread 300` chooses the other side.
Both rules need rounds that have a CPU for 80% of their duration.

## Frames that wait only for their partitions

A round waited up to 8 ms for any late partition in the thread's mirror. After 2 ms, an early round now serves the sessions that are farther than their far radius from every
awaited partition. Each view remembers the period of its latest near set, so it can omit a round.

| Option | Consequence |
|---|---|
| A round for each partition's step | Reasoned: every round encodes its tiles again. |
| An early round that runs to its end | Reasoned: the awaited partition is usually the crowd's, which would then wait behind the lone players. |
| **At most three early rounds, each ended by the log's next message** | In the simulator, with a shard that is 7 ms late, a distant player's frame leaves within 3 ms. |

A shard whose feed lags by 150 ms still slows all frames of a thread whose rounds exceed 15 ms, because that thread takes the lag for its own.

Seed 288 of the simulator then found an older defect. A round for a late step selected the objects whose tick was below the highest slot, but ticks run ahead of slots.
The mid tier of such a partition stood still while its steps were late. The round now selects by the slot of each object's latest step.

## Outdated copies

The mirror keeps a removed root until it is located, and no frame may show that copy's state. Two fixes had compared its distance with the radii, but only the
client knows whether it shows an object between the entry and the exit radius. All twelve directed cases failed. A frozen object now loses its base in the client, so nothing of it can enter.

## Postures

As a field of the rows, 16 bytes for 5,000 players at 5 Hz would be 400 kB/s per client. Near rows alone would miss a character at rest. So each view remembers the versions of the
postures within its near radius. A thread skips that work until it sees the first posture. Its cost under load was not measured, since the bots send none.

# One mirror for a gateway's threads

## Problem

In 0.6.0 [each thread](gateway-threads.md) had its own mirror, links and probes, and [writer threads](frame-writers.md) sent its frames. The leader's work grew with the thread count,
and 10,000 players switched 5,250 times in 40 s, half of that between threads. A round was 10 ms of serial encoding.

## Options

| Option | Consequence |
|---|---|
| Four threads with their own mirrors (measured on 0.6.0) | The round fell from 11 to 4.4 ms, for 32% more CPU. |
| A fork and join on one mirror (measured with a patch) | Five workers took 6.0 ms, for 10% more. A preempted worker delays every client. |
| A copy of the mirror per worker (reasoned) | Every worker applies every row. |
| Pages that are copied on write (reasoned) | Nearly every page changes in each step, and each read gets an indirection. |
| **Immutable versions in reused buffers** | Chosen. Bit sets say what each buffer lacks. |

Moves leave in three messages per slot instead of one, so that a late wake-up makes few miss their step. Actions leave at once.

**Each worker still encodes the shared bytes itself,** since snapshots are the keys of the encoder's cache and have unsynchronized counters. With 8 instead of 4 workers,
those functions took 80 to 100 µs more per player-second at the festival, in one pair of profiles on a busy machine.

## 10,000 players

One shard and 12 gateways of 8 vCPUs, on the same machines, with one run each. The hosts withheld about a fifth of the CPU time, and less of the leader's in the first row.

| Gateways | Observer p99, ms | Completeness | Gateways' cores | Their wait for a CPU, cores |
|---|---|---|---|---|
| 0.6.0 | 165 | 0.9957 | 21.0 | |
| 07e202c4: a mirror per thread, and rounds for late steps | 411 | 0.958 | 24.8 | 6.5 |
| One mirror, 8 workers | 552 | 0.938 | 29.6 | 18.5 |
| One mirror, 4 workers, at 91a09e57 | 414 | 0.983 | 24.9 | 4.5 |

The leader's packets halved. **But the main thread became the limit.** A gateway of dispersed players mirrors about 100,000 moving NPCs, which two or three threads used to share.
It took up to 0.89 core, and the median wait for a round rose from 11 to about 20 ms. Its time is cache misses per row: 21% for the tiles' states, 12% for finding the objects,
and 20% for copying both into a version.

These changes followed. Locally, with 800 dispersed players and 98,000 NPCs, they cut the main thread's samples by 16% relative to the unchanged decoding of rows, in one pair of runs on a busy machine.

| Change | Evidence |
|---|---|
| A version's objects omit the steps of pedestrians | That copy fell from 16% to 4% of the main thread. |
| Former links are one sorted array; divided links are collected once per version | The first took 4 to 15% of the main thread, and both 6% of the workers. |
| Inputs are sent between two feed messages | The p99 of an action's way to its node had risen from 70 to 245 ms. Not timed afterwards. |
| A poller's epoll instance stays registered | Adding it again took 3% of the workers, under a system-wide mutex. |
| One worker per two CPUs | See the table above. |
| A busy main thread starts no extra rounds | Reasoned: each costs a version. |
| Prefetching across slices and tiles | No gain was measurable; the samples moved to the prefetches. |

That is less than the halving that this size needs: [the next runs](where-the-time-goes.md#a-cheaper-mirror-thread) had a p99 of 143 and 182 ms, against 128 for 0.6.0. Untested remedies are two gateway processes per machine, and steps written straight into the next version, which would save two of a row's three misses in tiles.
`MALLOC_CONF=thp:always` took another 16% of the samples in one local run, which is within that machine's noise.

## Wrong guesses

- An overloaded worker resumed a round and took the next one in the same poll. Its timers then never ran, so it never told its clients to leave.
- A worker without CPU time skipped whole periods of the paced departures, so some clients missed two turns. A turn now lasts three periods there: five seeds of five pass, against one before.
- Keep-alives waited for the moves' send times, to save messages. After a change of owner the resent move then missed the successor's step, because only its keep-alive had made it urgent.

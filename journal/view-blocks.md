# Views as bit masks over shared blocks

This is the second design. `view-deltas.md` describes what replaced its rows.

## Problem

The first design (`view-encoding.md`) kept 8 bytes per client and object, and rebuilt a handle table
for every frame. Its rounds ran on one thread, because they changed shared state. A plaza client got
77 kB/s against a goal of 70, and the comparison with Colyseus needs about 5 bytes per update.

The roofline of a gateway with 500 clients is about 8 ms per slot: 500 sends and receives at 15 µs,
and 2.4 MB of mirrored state.

## Options

Only the first and the last were built.

| Option | Consequence |
|---|---|
| A list of objects per client (e88d66f) | Work and cold memory grow with the objects in view. |
| One encoded chunk per cell and tier | Repeats ticks that the near set has sent, so the client must filter. Cells of 16 m would add about half to the near set. |
| One view shared by the clients of a 16 m cell | About 5 clients per view in the plaza, a quarter more bytes, and new handles every few seconds. |
| **Shared blocks of 64 objects, and four masks per client and block** | Rows are encoded once, and the near set stays exact per client. |

A block belongs to a feed cell: a coarse one for players and their vehicles, else a fine one. It has
columns of coordinates and of 5-byte rows. A client's frame is a few mask operations per block, a
vectorized distance pass over the blocks that are near or due, and a copy of the selected rows. An
object's position in its block is its handle, so rows need none; a change of cell renames the handle.

A row is valid only near the client's last state, and the masks don't say how old that is. So each
object's accumulated change wraps at half of a row's range, and a client that has missed two wraps
gets a record.

All blocks of a layer are due in the same slot. Before, the members of a group had different phases,
and each one's update pulled the others along.

## Measurements

The festival without faults for 12 s, with the crowd in the plaza, on an idle 32-core EPYC VM. The
versions ran alternately, 3 times each. View completeness was at least 0.99995 in every run.

| Version | Observer p99, ms | Round, ms | Cores per gateway | Bots' cores | Plaza, kB/s |
|---|---|---|---|---|---|
| Lists (e88d66f) | 77.4-81.4 | 7.4-7.8, without the sends | 0.46-0.49 | 2.5-2.6 | 77 |
| Blocks, 1 thread (976a73f) | 72.2-78.9 | 11.7-13.2 | 0.44-0.47 | 2.1 | 52 |
| **Blocks, 4 threads (976a73f)** | 68.2-69.3 | 5.1-5.2 | 0.47-0.48 | 2.0-2.1 | 52 |
| The same without the two changes below | 67.9-69.9 | 4.7-5.2 | 0.46-0.50 | 2.2-2.3 | 52 |
| Blocks, 4 threads, huge pages for `malloc` | 66.9-68.4 | 4.7-5.3 | 0.44-0.49 | 1.9-2.1 | 52 |

The first row lacks a few later commits outside the gateway; the log's stages took the same time.

| Change | Gain by itself |
|---|---|
| Index each 64 rows right after the mirror applies them | Mirroring fell from 4.0-5.0 to 3.5-3.7 ms per slot. On a busy machine it fell from 8.3 to 4.6. |
| Bots find an object's record by its index in the view | Their user time fell from 1.42-1.53 to 1.25-1.30 cores, and the generator lag p99 from 0.85-0.97 to 0.54-0.62 ms. |

Neither moved the observer p99 measurably. Huge pages gained about 1 ms, which is near the spread of
the runs, and were not adopted.

## Wrong guesses

- Blocks were expected to cut the gateway's CPU time by a third. User time fell from 0.28-0.30 to
  0.22-0.24 cores on one thread, kernel time rose from 0.18 to 0.20-0.24, and threads cost the rest.
  The gain is in bytes and latency.
- A batch's objects were expected to be in the cache for a second pass. That pass was 18% of the
  gateway's samples on a busy machine, mostly in its first load of each object.

## What is left

A gateway uses 0.47 cores against a share of 0.35 in the goal. The kernel takes 0.21, most of it for
one send and one receive per client and slot. On a busy machine, the profile of the rest is flat:

| Work | Share of samples |
|---|---|
| Mirroring rows | 13% |
| Reading the blocks' masks | 4% |
| Distances and the near set | 6% |
| Encoding records | 4% |
| Completing coupled groups | 3% |
| Allocation, before jemalloc | 5% |

By estimate, clients spread over the city make each gateway mirror three quarters of it, although
they see less than a third, because a feed cell is 128 m wide. Smaller cells, or movement state kept
in the blocks instead of in `ObjectStore`, would cut that. Neither was built.

# A mirror whose work follows the changes

## Problem

With [one mirror](gateway-workers.md), a gateway's main thread took 0.66 to 0.89 core at 10,000 players, and the festival took 43% more memory than with 0.6.0. The thread applied every row to its object and
to its tile, and copied the tile into each version, although 99.8% of the rows keep their velocity. Each version buffer was a whole copy of the mirror, and a stall leaves up to 16 of them.

## Method

The load was `scenarios/dispersed_gateway.toml`, which has 98,000 NPCs at the density of `one_shard_10x`, with 1,100 players and two gateways. The machine had a load average of 55 to 120 on 32 vCPUs, so cache misses cost more than usual, and
two successive runs can't be compared. Instead **the two gateways of one run had different programs**, with two workers each. Figures are samples of `perf record -e cpu-clock -F 2000` over 8 s, from one such pair each.
The two gateways' packet rates differ by up to 15%, which bounds the precision for the workers. No latency of these runs is valid.

## Options

| Option | Verdict |
|---|---|
| Write the steps straight into the next version | Reasoned. It saves one of three visits per row, and still follows the objects. |
| Let the workers apply the rows of the tiles that they show | Reasoned. Dispersed players see nearly every tile, and several workers would apply the same rows. |
| The log's motion blocks in the mirror's store | Reasoned. They hide the steps from the objects, but not from the tiles, which were the larger part. |
| **A tile stores a row's motion and the index of its slice's clock** | Chosen. A step without changes advances one clock, and a version copies 16 bytes per slice. |

A row joins its slice's clock for as many steps as it stays in its tile. Any other change releases it: a column, an edit of the slice, an upsert, a departure, a group or a holder topic. The feed is unchanged.
Since most objects and tiles then stay the same, versions share them by pointer. An object with steps gets a private record in each buffer, which later steps overwrite.

In six random simulations, 15,040 of 15,192 messages to clients were byte for byte those of a mirror that steps every row. The others were notices: an object that had just crossed into another tile
used to lose the mark of its early step, and so was not omitted from them.

## Gains

| Change | Load | Before | After |
|---|---|---|---|
| Uniform rows and shared versions, measured together with the next three changes | Main thread; the gateway's MiB | 4,363; 215 | 2,827; 169 |
| Prefetching three frames ahead, and preparing each session right before its frame | Workers, per 1,000 packets per second | 637 | 610 |
| A tile update's edits from masks | `append_tile_update` in the festival's plaza, likewise | 22 | 15 |
| Only changed doors and a hash of the groups' members in a version | Not measured alone; these copies were 2 to 7% of the main thread | | |
| Reusing a tile's two former contents, and a bit set of the members | Main thread with NPCs that turn in every step, relative to the old mirror | 1.27 | 1.06 |
| Periodic keep-alives wait for the moves; a third fewer messages were expected | Input messages per second at 10,000 players, in two runs that also differ in their placement | 5,819 | 5,171 |

On separate machines with 10,000 players, the first change alone (474e1142) left the twelve main threads with 3.9 cores, and the busiest with 0.45. With all changes (9b91e50e) they had 2.9 and 0.38, while three gateways were evacuated.
Before, the busiest had 0.66 to 0.89. Each run was on other machines. The workers took 16 to 17 cores in both, or about 80 µs per frame.

### On an idle machine

The festival's plaza ran for 16 s without faults (`late_steps.toml` without its stops) on 32 vCPUs, with seven workers per gateway, in three alternating runs. 23f87d08 has the first four changes.

| | bd5bae22 | 23f87d08 | With two CPUs of its own for each worker |
|---|---|---|---|
| Gateways' µs per player-second | 1,711, 1,729, 1,783 | 1,662, 1,630, 1,793 | 1,596, 1,668, 1,770 |
| Cores: main threads; workers; waiting for a CPU | 0.32; 1.4; 0.7 | 0.21; 1.4; 0.65 | Workers 1.45; waiting 0.85 |
| Servers' MiB | 837, 846, 844 | 786, 770, 795 | 783, 769, 767 |
| Observer p99, ms | 63.3, 63.7, 64.7 | 64.0, 63.8, 95.4 | 64.5, 64.1, 65.1 |
| `frame_wait`: median; p99, ms | 2.9; 9.9 | 2.3; 9.3 | 2.1; 8.5 |
| The last gateway has finished, ms | 17.4 to 18.3 | 17.1 to 18.6 | 18.3 to 20.2 |

**So the festival gained memory, but little CPU time and no latency, and its 61 ms and 1,500 µs are missed.** Its workers dominate. Pinning them did not shorten their wait for a CPU, so the guess that they
share one is not confirmed, and the wait remains unexplained. In two pairs on the busy machine, four workers took 10 and 13% less CPU time than seven; their latency was not measured.

## What failed

- **The first version made steering loads slower.** It allocated a copy of every tile in every step, and looked up each row's membership in an array that missed the cache.
- **It also gave a wrong answer.** NPC vehicles lost their steps in a version's objects, as pedestrians had before, but an inspection measures its distance to a vehicle. A search for the readers of poses found that; no test had.
- The first check of whether a snapshot was still current read the old snapshot, and took a third of the time of making a new one.
- Prefetching was expected to gain 9%, and gained 4%. The samples moved to the prefetches, so the count of cache lines limits a frame, and not their order. OpenSSL's state alone has about 60 for each send and each read.

## What stands in the way

A frame of a dispersed player took 47 µs on a nearly idle machine before these changes, against a floor of 22. A worker's time is now about 40% kernel, 13% TLS, and 40% its own code, in which no function has over 4%.

| Idea | Why it was not built |
|---|---|
| Shared bytes encoded once per process | From 2 to 7 workers per gateway, the festival's workers went from 22,000 to 29,000 samples, and only 2,300 of that increase were repeated encoding. All workers start with the crowd's tiles at the same moment, so they would share little without waiting for each other. |
| One input message per slot | An action that needs a handoff must leave early enough for two commits. Held until the moves leave, it would miss its step. |
| Snapshots that keep a tile's content and clocks instead of its states | Estimated at 4 to 6% of the workers. |
| Implied steps in the client protocol | Tile updates are about 15% of the workers, so that alone can't reach the floor. |

The festival's intermittent p99 of 96 to 151 ms in small action classes did not show in the simulator. Two runs of its load without faults and with few NPCs had 73,000 actions, none over 62 ms, and a p99 of 53 to 54 ms in every class.
So the holds and timeouts of requests don't cause it while all servers are timely.

# Views as deltas between shared snapshots of tiles

## Problem

With [blocks of 5-byte rows](view-blocks.md), a plaza client got 8.2 bytes per update. A changed action
sequence, or a stall of 32 ticks, forced a record of 30 bytes. A block held any 64 players of a 512 m cell,
so each client measured its distance to the whole crowd. A round for a late partition repeated the outer
tiers. A plaza of 5,000 collapsed at about 200 kB/s per client.

## Options

| Option | Built | Consequence |
|---|---|---|
| Modular rows with widths per block | No | Needs no baseline, but the widths must cover the worst object of the oldest receiver: about 25 bits. |
| Whole tiles only, with no state per client and object | No | Groups, withheld objects and moves between tiles of different rates need exceptions anyway. |
| A baseline per client and object | No | 770 MB at 5,000 players, and no sharing. |
| **Shared snapshots, with overrides per client** | 28f331d | Chosen |
| The same, with a dense crowd's near set as whole tiles | 9794080, reverted | No measurable CPU gain; 8% more bytes at 700 players |

A crowded cell is halved into tiles of at most 62 objects. A view keeps its masks per block, and a pointer
to the snapshot that it was last sent. The rows from one snapshot to the present are encoded once per round
and worker, by column, with the width that the group needs. An object that was sent alone (the near set, a
group's member, an arrival from another tile) has an override, and is encoded per client. Sharing is only a
cache, so no result depends on it. A stall widens the columns and causes no record. The mirror only marks
changed elements; a block is copied when a view reads it.

## Measurements

Old and new ran alternately for 12 s (`all_see_all` 10 s), with seeds 201 to 203. "Small" is an idle 8-vCPU
VM with 4 vCPUs for all servers; "large" an idle 32-core VM with 16. The festival has no faults here. Each
pair has its own base commit, so compare only within a row.

| Step | Load, machine | kB/s | Servers' cores | Round p99, ms | Observer p99, ms |
|---|---|---|---|---|---|
| Tiles and deltas (28f331d) | Festival, small | 51.6-53.6 → 25.3-25.7 | 1.93-2.08 → 2.12-2.23 | 11.6-13.2 → 15.7-19.5 | 65.5-69.3 → 63.7-70.3 |
| The same | `all_see_all`, small | Not recorded | 0.98-1.12 → 1.08-1.25 | 8.9-9.3 → 11.6-13.8 | 58.0-60.0 → 59.3-64.1 |
| The same | Plaza of 5,000, large | 189-208 → 62-65 | 13.8-14.1 → 14.3-14.5 | 89-143 → 78-156 | Both collapse |
| Packing by words; near radius by density; groups by block; 4-byte index (81ada8b, 5ab3507) | Festival, small | Equal | 1.86-2.21 → 1.80-2.01 | 16.4-26.4 → 15.7-19.5 | 66.4-106.9 → 64.5-75.9 |
| One view phase per worker; largest views first (8ae2af9, 0513909) | Festival, small | Equal | 1.88-1.98 → 1.80-1.93 | 15.0-16.4 → 15.7-16.4 | 63.1-66.1 → 61.4-63.3 |
| 32 bytes per viewed block instead of 56 (52544f3) | Festival, small | Equal | 2.25-2.36 → 2.28-2.33 | 17.1-21.3 → 18.7-23.2 | 64.7-75.5 → 65.2-82.1 |
| Near set as whole tiles | Dense plaza of 700, small | 25.1-25.7 → 27.0-27.7 | 1.57-1.69 → 1.58-1.62 | 12.6-13.8 → 11.6-13.2 | 61.8-62.8 → 62.1-62.7 |
| The same | Dense plaza of 3,000, large | 65.8-67.8 → 65.6-69.2 | 6.22-6.49 → 6.09-6.57 | 18.7-19.5 → 18.7-20.4 | 70.5-74.2 → 71.7-76.3 |

**The design halves the bytes, and by itself costs 8% more CPU and a longer round.** The later steps regain
about that much CPU, within wide spreads, but not the round. The last of them gained nothing measurable at
festival load. The prefetching of 399433b and the hashes of 37234b3 were not measured on an idle machine.
The 5,000 runs delivered only 44 to 53% of the required updates (25 to 36% before), so their bytes don't
show that the goal of 100 kB/s is met.

**Five of the six runs of 3,000 missed the view completeness of 0.999,** and the cause is not established.
One suspect is a gateway switch: its first frame of about 140 kB overdrew the downlink burst of 80 kB, which
postpones the outer tiers. Runs of 2,000 on a busy machine had over 1,200 switches in 6 s. The burst is now
180 kB and the rate 200 kB/s instead of 220; that change has not been measured.

On a busy machine, as hints only: a plaza of 2,000 fell from 124-130 to 43-47 kB/s. The records of 500
first frames took about 60 ms of CPU before each block's records were shared, and 20 ms after, in a run
that was less disturbed.

## Profile and roofline

Rows per frame, counted in the gateways:

| | Copied from the cache | Encoded for the cache | Encoded per client |
|---|---|---|---|
| Festival, before the queues by phase | 50 | 72 | 65 |
| Dense plaza of 2,000 | 390 | 82 | 92 |

So the encoded rows hardly grow with the crowd, but the festival shares only a quarter: most of its
players stand apart, and see different parts of their tiles.

Shares of the samples at 3,000 players, on a busy machine:

| Gateways, 5.3 cores | | Bots, 8.0 cores | |
|---|---|---|---|
| Kernel | 31% | Kernel | 29% |
| Subtracting and packing rows | 15% | Applying rows | 15% |
| Distances, tiers, near set | 9% | Decoding rows | 8% |
| Reading the blocks' masks | 6% | Recording | 9% |
| Groups; snapshots' reference counts | 4%; 3% | Records | 5% |

At 5,000 there are 100,000 frames and as many moves per second. At 15 µs for a send and a receive, the
gateways' floor is 1.5 cores. They use about 85 µs per frame, in a flat profile of cache misses, which
makes 8.5 cores. The bots apply about 130 million updates per second to 2 GB of views, which is 20 GB/s of
memory traffic. At their measured 130 µs per frame of 3,000 players they need more than their 16 cores, so
this load needs separate machines for the bots. That was not tried.

## Failures and wrong guesses

- **Sharing was expected to cut the CPU time.** Copying a finished 5-byte row was nearly free, and a delta
  reads two cold snapshots. My estimates counted instructions, as those of the first design did.
- **A split put an object from its tile's margin in the wrong half.** It left the views that were far from
  that half, a few times per festival run (P23). The simulator's seeds and the audit passed, and I first
  took the violation for an effect of the busy machine. b2c11d9 adds a test and an invariant check. The
  binaries of the table have this defect, except those of the last row.
- **Tests of congestion stopped congesting,** because their crowds now took too few bytes. One failed and
  two passed without testing anything. All three now change public states to load the connection.
- A late partition's own objects can still be sent twice in a mid period, when it is late for every slot.

## The plaza of 5,000 on separate machines

On one machine the bots saturate their 16 cores (19548b4: decode lag 894 ms, observer p99 1,015 ms). One run
at 96a5762 had eight gateways and seven load machines of 8 vCPUs. It no longer collapses, but fails: an
observer p99 of 205 ms, 116 kB/s per client, a view completeness of 0.992 and a lowest clock rate of 0.985. It
is not valid either, with a bots' lag of 9.4 ms and a decode lag of 260. The leader's thread was 83% busy, and the
main threads of the three gateways that were sampled were saturated. The p99 from a client to its node was 67 ms,
and from a gateway to its client 65.

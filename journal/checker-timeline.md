# The checker's timeline

## Problem

Every check after the replay asks for an object's state at some tick or time: each sampled view
update, each required view, each rejected action. The festival has about 130M movement rows, and the
goal was 30 s and 8 GB.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Run every check in lockstep with the replay | Little memory | Reasoned about only. One thread, and a check that looks ahead (did this update ever arrive?) needs its own buffers. |
| Store every version | 16 bytes per row: 2.1 GB, and 31 GB for a 30-minute soak | Reasoned about only. |
| Keep NPC versions only near sampled clients | Perhaps a third of that | Reasoned about only. Clock rate and gap checks need all NPCs. |
| Store runs of uniform motion | 56 bytes per run | Chosen. |

A run is a start position, a velocity, and up to 128 consecutive steps of one partition. After the
replay the timeline is immutable, so clients, objects and views are checked on 16 threads. Each
check is a plain function of the timeline.

## Measurements

One recorded festival: 345 MB per dump and a 226 MB history. The servers were short of CPU during
that run and saved 0.85M changes per second, so a healthy run is larger. The 32-core machine had a
load average of 30 to 50 during every timing, and each figure is one run.

| Version | Replay | Other stages | Peak memory |
|---|---|---|---|
| First | 49 s | 7 s | 1.4 GB |
| First, at low priority on 12 busy cores | 97 s | 17 s | |
| Open run kept in the object's record, with prefetching; at the same time on the same cores | 40 s | 16 s | 1.4 GB |

The wrong guess was that extending `runs.back()` would hit the cache. It is two dependent misses per
row, and took a quarter of all CPU samples. The two changes were not timed separately. Both versions
gave the same statuses, counts and metrics.

The 30 s goal was missed on that machine. `nimbara dump` alone took 21 to 31 s per replica there,
in parallel with the replay, because it applies every record to derive its verdict.

## Independence

The replay was written from the schemas' comments and the game's documented rules, without reading
the state machine or the codec. It agreed with every checkpoint of the first festival run. Two of its
own rules were wrong:

- Momentum expiry was compared with the record's time. A step computed before an outage is saved
  seconds later, which the deterministic simulator found at seed 671. The slot's time is right.
- Any sparse pair of neighbouring partitions had to merge. With 30 nodes most such pairs exist for
  balance. Now the pair must share a node, or have held a crowd.

## Growth, plazas and steering

The goal is twice the run's length at growth load. That load does not run on one machine, so
`checker_benchmark` generates its evidence: 10.6M rows and 17,000 waypoints per second, 1,000 sampled
views, one shard, and no checkpoint, fault or action. The 32-core machine had a load average of 25 to
110 from other work during every figure below, so elapsed times are upper bounds, and even CPU times
varied by 20%. Peak memory includes the evidence.

| Evidence | Before: elapsed, CPU, peak | After |
|---|---|---|
| Growth, 10 s, three alternating runs | 84, 36 and 38 s; 103, 86 and 98 s; 3.2 GiB | 26, 27 and 25 s; 57, 63 and 62 s; 3.7 GiB |
| Growth, 40 s | | 66 s; 220 s; 9.7 GiB |
| Growth with steering, 10 s | 108 s; 154 s; 10.3 GiB | |
| Growth with steering, 40 s | | 91 s; 249 s; 13.0 GiB |
| Plaza of 5,000, 10 s | 59 s; 323 s; 1.9 GiB | 14 s; 148 s; 2.1 GiB |

So 40 s of growth load took 1.6 times their length, and 2.3 times with steering. A run of 10 s misses
the goal, since loading 600,000 objects does not shrink with it. Real evidence costs more per row: 20 s
of `growth_3x`, a log of about 30 s with setup and drain, took 23 s, and 19 CPU seconds on the main
thread. Scaled to ten times the festival, that is 2.1 times the log's length. The goal is therefore not
shown for real evidence; it needs an idle machine.

| Profile | Change | Gain |
|---|---|---|
| A steering step was a run of 56 bytes, with a reallocation | A run has a block of 48 velocities of 4 bytes | Steering replay, 10 s: 99 to 33 CPU seconds, and 7.8 to 1.6 GiB |
| The view audit took 520 ns per object and round in the plaza: each round read 5,000 separate arrays | It ranks the near sets of 32 rounds first, and then takes one object through all of them | Views: 237 to 63 CPU seconds |
| The search for candidates, 12% of all samples, scanned a strip across the city | Bands of 256 m | With the previous change, growth views: 37 to 12 CPU seconds |
| Comparing a plaza's updates took 650 ns each | Prefetching within a frame | 81 to 54 CPU seconds |
| Each row missed the cache | Objects are numbered by cell, and a batch is decoded whole, with prefetching and an inline varint reader | Steering replay: 3.3 CPU seconds per second on 10 s of evidence, then 2.4 on 20 s. Not timed separately, and within the noise without steering. |

One wrong step: the block of velocities also extended a run that began with a stop, whose versions
count as no public change. The view audit then required no update for 48 steps. The review found it.

## The replay's thread

The replay was still one thread, and took about 80% of the elapsed time. Its profile, with 10 s of
steering evidence:

| Share of the main thread | Cause | Change |
|---|---|---|
| 19% | Decoding rows, and looking up their objects | The chunks are read in order and decoded in parallel, with the lookup of initial objects |
| 17% | Page faults | Another thread allocates the next chunk of velocity blocks |
| 18% | Applying rows; the samples were on the prefetches, which suggests TLB misses | Huge pages for the objects and the velocity blocks |
| 9% | Appending a run: two dependent misses | New runs start in a pass of their own, after a prefetch |

The changes were timed only together. These are three alternating runs with 20 s of evidence and
jemalloc, which `nimbara` uses and the benchmark had lacked. The main thread's CPU time is from
`perf stat --no-inherit`, and includes about 2 s for generating and freeing the evidence. The load
average was 32 to 82 on 32 cores, so the elapsed times mostly show the load.

| Evidence | Main thread before | After | Elapsed before | After |
|---|---|---|---|---|
| Growth | 24.7, 28.7, 30.5 s | 19.5, 20.5, 18.2 s | 29, 42, 32 s | 36, 25, 23 s |
| With steering | 32.9, 33.6, 36.7 s | 19.4, 23.4, 19.6 s | 45, 44, 41 s | 57, 26, 21 s |

That is 30% and 40% less; a first single profile had suggested half. 40 s with steering took 35 s on
the main thread and 48 s in all. Real evidence was `growth_3x` with a tenth of its players, 12 nodes and
no fault: 3.1M changes per second for about 69 s. It took 18 s on the main thread, harness included,
which scales to 0.9 times the log's length at 10.6M. With all 3,000 players the loaded machine starved
the servers, and that run, with 31 s on the main thread, is no basis for scaling.

A first pipeline let the replay's thread start each read. It then waited for the scheduler at every
chunk: 30 s elapsed for 12 s of CPU. Chained reads, up to 7 chunks ahead, took 12 s for 11 s; each
figure is one run.

Applying partitions in parallel was rejected by reasoning: in an incorrect log two sessions write one
object, which the checker must report and not race on.

## Rows on several threads

The rows of one batch are independent unless an object has two, so a batch can be divided without that race. The shards' entries
stay in their merged order, which the rules for seals, imports and doors need.

| Option | Result |
|---|---|
| The decoding threads sort the rows into 16 lanes by object | The replay's CPU time rose from 19.1, 16.5 and 18.4 s to 28.0, 24.8 and 25.9 s, with batches of 2,600 rows. Decoding took three times as long. |
| **Ranges of at least 2,048 rows, and one range if an object has two rows** | Chosen; see below. |
| Deferring the rows of consecutive batches of all shards to one parallel pass | It saves only wake-ups, and group and momentum checks need the state after each batch. Not built. |

With 1M NPCs for 15 s, in three alternating runs on four cores of a busy machine:

| Replay | Before | After |
|---|---|---|
| Main thread, s | 30.6, 23.1, 26.3 | 20.7, 20.7, 25.0 |
| All threads, s | 71.3, 58.2, 61.4 | 67.5, 66.1, 80.6 |
| Elapsed, s | 39.6, 32.0, 32.6 | 33.8, 32.2, 41.3 |

So no gain in elapsed time is shown: those four cores also read and decode the log. An idle machine was not measured. About 10 µs per
object stay on the main thread for loading the world and its first grants. On the same cores, 60 s of the growth load took 123 s, with
351 CPU seconds, 49 of them on the main thread, and 13.5 GiB. 10 s of a plaza of 5,000 took 177 CPU seconds, 3 of them on the main thread.

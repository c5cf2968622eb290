# Records and indexes

## Problem

A script could keep a list only in one object's fields, and could find an object only by a unique key. In a trial by a model, a phone's
history was full at 76 messages, a list of a player's vehicles failed at 64, and 5,000 listings could not be sorted. The targets were a page of 20 among
a million records far below a step, and for 10 million on one shard at most 4 GiB, a checkpoint pause of 10 ms and a restart of 20 s.

All figures are from a machine whose 32 cores had a load average of 35 to 140. Repeated timings differ by up to a factor of 2.

## Who computes the keys

| Option | Verdict |
|---|---|
| The owner writes the keys with each change, and the log stays generic | The first plan. Not built. Placements, new characters, loans and nodes with an older definition would each have to keep the keys right. A new index would cost a wake, a batch and a handoff per object: 0.09 ms of apply alone. |
| Each replica derives them from the saved fields (chosen) | An index is a function of the data, with four hooks in apply. Filling one costs 0.016 ms per record, including the leader's scan, and wakes nothing. The log now knows how fields are encoded. |
| Each replica fills a new index by itself | Not built: checkpoints of one index would differ between replicas, which the simulator's comparison forbids. The leader lists the ids in records instead. |

Only a migration still needs a node. An object of another version gets a marker key, which blocks the queries and tells the leader what to wake.

## Storage

A dormant group has its own Zstandard frame and an entry in the id index, and loading unpacks each. Records share pages instead, whose keys stay uncompressed,
because every lookup of an absent id reaches them. `record_benchmark` with 200,000 records, three alternating runs, range of the medians:

| Page of records; of an index | Bytes per record; per two index entries | Page of 20, ms | Create 100, ms | Change one, ms |
|---|---|---|---|---|
| 2 KiB; 0.5 KiB | 102; 54 | 0.14 to 0.21 | 0.7 to 1.0 | 0.05 to 0.07 |
| 8 KiB; 1 KiB (chosen) | 65; 43 | 0.25 to 0.33 | 0.6 to 1.2 | 0.07 to 0.10 |
| 32 KiB; 4 KiB | 53; 34 | 0.48 to 0.65 | 1.8 to 2.1 | 0.17 to 0.22 |

A page of 20 decompresses 20 pages, which bounds it from below. The shard's limit of 1.5 GiB stays: 10 million records count 1.0 GiB, and
a replica peaks at about twice its state.

| Change | Effect by itself |
|---|---|
| Write a checkpoint without copying it into its envelope, and free the file before the load | Peak with a million records: 328 to 227 MiB |
| Search a page without rebuilding the skipped keys | Create 100: 0.9 to 1.5 ms before, 0.8 to 1.3 after, lower in each of three pairs |
| Index pages of 1 KiB instead of 2, and no `memcmp` in that search | 0.7 to 1.1 ms, which is within the noise, for 5 bytes more per record. The profile had promised up to 30%. |
| Merge a new record's Updates into its Create | Not measured by itself |

## Queries across shards

| Option | Verdict |
|---|---|
| Read again until the pages form a consistent cut | Not built. If one shard answers a few commits later than another, a busy border fails every attempt. |
| Wait for the loans of the queried type | Not built. A handler that has borrowed an object would wait for itself. |
| Each leader keeps its departures for 1 s, and a loan carries the index entries (chosen) | One round, unless two reads are over 1 s apart or a leader is new. A query examines the departures of that second and the pending loans one by one. |

A leader's state may be stale without its knowledge, and Raft here has no read index. Waiting for the next step's batch would add up to 50 ms, so the leader
proposes an empty record, at most every 4 ms. The same wait orders the query after its node's own writes.

Every query asks every shard. Keeping a type's records in one shard would avoid that, but a handler could then not create one in its own transaction.

## On real processes

`bench/typescript/record_queries.js`: one replica and 20 players, all on 4 cores, one run each. The festival was not run with records.

| Records | Action without a query: p50, p99, ms | With a page of 20 | Replica's peak, MiB | From a kill of the replica to the next page, s |
|---|---|---|---|---|
| 1 million, before the changes above | 35, 61 | 37, 86 | 256 | 5.7 |
| 10 million | 36, 64 | 35, 66 | 1,736 | 36 |
| 10 million, with the earlier checkpoints described below, at a load average of up to 150 | 38, 96 | 44, 102 | 1,723 | 12 |

The guess was that loading the checkpoint, 3.9 s, would dominate a restart. But the checkpoint interval grows with the state, and a created record takes few bytes of the log,
so the replica had a long log of creations to replay. It now also starts a checkpoint after 250,000 new records. A log that consists mostly of changes of records can still take longer.

## One replica with up to 10 million records

Records and indexes count toward the [size limit of a shard](../docs/reference/limits.md#total-size-of-the-world) as they are stored, so its 1.5 GiB hold about 14 million of the
records below. They are text messages of 3 to 12 words, with four fields and two indexes. Each column is one run on one core of the
[test machine](../docs/performance.md) while it was busy: `build/release/bench/micro/record_benchmark RECORD_COUNT DIRECTORY`.

| One replica's | 10,000 records | 1 million | 10 million |
|---|---|---|---|
| Bytes per record, and per two index entries | 65, 47 | 65, 42 | 66, 44 |
| Resident memory; its peak while a checkpoint is written or loaded, MiB | 14; 16 | 127; 262 | 1,183; 2,181 |
| Page of 20: p50, p99, ms | 0.31, 1.6 | 0.39, 0.70 | 0.25, 0.38 |
| Creation of 100 records: p50, ms | 1.4 | 1.2 | 1.1 |
| Wake, change and packing of a record: p50, ms | 0.08 | 0.12 | 0.09 |
| Checkpoint pause, ms | 0.04 | 0.22 | 0.98 |
| Checkpoint write in the background; load from the page cache, s | 0.01; 0.01 | 0.64; 0.38 | 6.2; 3.9 |

A restart also replays the log since the last checkpoint. A replica that was killed just after the creation of 10 million records answered
a query again after 12 s, in one run on the busy machine: `node bench/typescript/record_queries.js 10000000`.
[`scenarios/festival_records.toml`](../scenarios/festival_records.toml) is the festival with a million records, in which each purchase queries a page.

## Creating 25,000 records per second

`festival_records.toml` lost 1% of its steps while its scripts created a million records. A profile showed about 14 µs per record in each replica, and 28 µs in the nodes.

| Change | Effect |
|---|---|
| A search of a paged map continues from the previous one, compares 16 inline bytes of each page's first key, and replaces a page in its slot | Create 100, with 500,000 records, alternating: 0.67, 0.66 and 0.68 ms before; 0.41, 0.40 and 0.61 after |
| `create_object` and `mint_item` save their fields together | The fields took 32% of the nodes' time, and each parsed all three sections. Not measured by itself. |
| Prefetch the reference counts before copying a shared chunk | 15, 18 and 17 ms against 20, 22 and 13, so it was dropped |

With one replica, few NPCs and one move per second, on 3 busy CPUs, the replica used 0.61 of a core before the first two changes, and 0.41 and 0.43 after. The nodes used
1.04, and then 0.62 and 0.68. Some players still lost steps there, and moves took 2.5 to 3 times longer at p99 during checkpoints. No sync took over 40 ms.

After a checkpoint's snapshot, the first change of each chunk copies its 256 slots. With a million records the next 1,000 creations take 13 to 22 ms instead of 5, and
with 10 million 46 ms, in one run. The checkpoint's pause, which was 0.7 ms there, does not include that.

## The festival with 10 million records

Scripts would need 400 s to create them, and the checker would replay each one and compare it in every checkpoint. A `CreateWorld` with their pages would be one entry of 600 MiB.
So the harness writes them into a first checkpoint, and counts and removes them in every checkpoint before the dump. The replicas of such a shard, as of a restored one,
start at the same index, and would have written all their checkpoints at the same time; their first ones are now spread too.

One run of `festival_records_10m.toml` had a fifth of the NPCs and one move per second, on 3 busy CPUs. The largest replica peaked at 1,554 MiB, the killed leader was a
verified voter 5.7 s after its restart, and P19 and P24 held.

# The history index

**Problem.** The log has every transfer, but only for minutes, and not in a form that answers "who had
this item?". An index must follow it without touching the tick path, and with no gap or repeat.

**Reading the log.**

| Option | Verdict |
|---|---|
| Subscribe to the feed | No: it has states, not causes, and skips to a snapshot on overflow. |
| Read a replica's segment files | No: it ties the service to one machine and one disk. |
| The replica pushes, with a window | No: it needs state for each reader on the apply path. |
| The reader pulls 1 MiB per request (kept) | The apply path only appends a shared pointer to a deque. Up to 100 ms of delay. |

Old entries are read on the checkpoint queue instead of a new thread, because trimming runs there too,
so the two can't race. The existing scan reads every segment, which is too much with 2 GiB retained. The
new one starts at the last segment that began before the entry, and stops at the first sync marker that
commits it. Reading the entry's frame alone would be wrong: a later segment may replace it.

**The state at the cursor.** Holders and positions need an Authority at the database's index. A
replica's checkpoint is gone after two generations, and writing the state in each transaction is too
large. So the service saves its own state every 64 MiB, after a commit, and replays from there without
writing. The log cursor is that state's index. Movement has a second cursor, because its open 5 s window
is only in memory, and the replay rebuilds it.

An observer in the Authority sees the store before each operation. Comparing the states around a batch
was rejected: an item can move twice in one batch.

**A late start.** Keeping every new log's start until some reader registers would have changed trimming
for all users of `bootstrap_shard`. `init` writes a cursor as the second record instead. The cost: a city
that never runs the service keeps 2 GiB per replica.

**Schema.** One `entries` table, so that transfers and events share one cursor, and one `participants`
table instead of an index per column, which could not list an item inside a moved bag. Not compared by
measurement.

**Measured** with `history_benchmark`, 10M transfers, load average 25 to 60, one run: 40,844 inserts a
second, 232 bytes each.

| Query | Cached: median, maximum | Uncached |
|---|---|---|
| Any item, about 35 entries | 0.72, 14.3 ms | 4.9, 140 ms |
| Busy item, about 630 | 6.7, 12.3 ms | 89, 216 ms |
| Any player, about 825 | 9.8, 17.1 ms | 104, 215 ms |

Uncached time is one random page per entry, about 0.13 ms each, so 1,000 cold entries miss 100 ms.
The last section overlaps those reads.

**Webhook cursors** are saved by the indexer's thread in its next transaction. A second writer would
starve behind transactions that stay open for 250 ms.

## Cold queries in parallel

`participants` is clustered by object already; the random reads are those of `entries`. Clustering
them means a copy of each row per participant, three for a plain transfer. That was not built: it would
about triple the file and the writes of a table that is kept for good. Overlapping the reads needs no
schema change, so a query of more than 64 entries is read in up to 8 parts, each on its own connection.

Busy item, median and maximum in ms, two runs each, with a load average of 75 to 130 on 32 cores. The
first two rows alternated.

| Variant | Cached | Uncached |
|---|---|---|
| One connection | 10.8, 21 and 10.4, 27 | 89, 195 and 101, 254 |
| 8 connections | 19.5, 44 and 19.9, 46 | 35, 81 and 38, 90 |
| Also without SQLite's memory statistics | 7.9, 19 and 8.7, 29 | 31, 107 and 36, 111 |

The threads first made cached queries twice as slow: SQLite counts every allocation under one global
mutex. The uncached median is now well below 100 ms; on this busy machine the maximum is not always.

## A gap after single failures in turn

One long audit of three on four shards lost 516 entries of history when the console was killed for a
second. Every replica still had those entries. A restart replays from the saved state, which was the
empty one, because the shard had not reached `checkpoint_interval`. Earlier, both followers had installed
a snapshot, and then the leader's disk was wiped. So no replica had the start of the log any more, and
the service took the current state. The cursor keeps entries on a disk, but can't give them to a new one.

| Option | Flaw |
|---|---|
| Catch a new replica up from the reader's cursor | Up to 2 GiB more before it can vote |
| Ask every replica for its first index, and save when one lacks the range | Two more connections per shard, and a new message |
| Save the state at each entry of Raft itself: a new term or a membership change | One more checkpoint per leader change |

Chosen: the last. The leader has every entry of its own term, and losing the leader starts a term. A gap
now needs the console to be down while the last whole copy is lost.
`RestartsWithoutAGapAfterEveryDiskWasReplacedInTurn` fails without the change. Its first version passed
either way: the leader caught the new replicas up from memory, so they installed no snapshot.

## A restart from a replica that is behind

Each shard's checkpoint has its own time, so together they are no consistent cut. That blocks no record:
an import and a release wait only for sequences and epochs that never decrease. It misindexes none
either, since an entry is extracted from its own shard's state, and the database's cursors are a
consistent cut.

The console, however, answered once each shard had reached the first index that a replica reported. A
replica that is cut off, or has restarted without a quorum, reports an index below the database's. The
state could then be older than earlier answers, and a command between two shards could be in neither.
A shard now also has to reach the database's index. `KeepsStartingWhileItsReplicaIsBehindItsDatabase`
fails without that. Its first version hung: the replica had no checkpoint, so it served nothing.

## Queries of 10 million transfers

Measured before release 0.2.0, on a busy 32-core AMD EPYC virtual machine. `build/release/bench/micro/history_benchmark DIRECTORY`
writes 10M transfers (2.2 GiB, 41,000 a second), and runs 200 queries of each kind. Each figure is the
worse of two runs.

| History of | Entries, mean | In the page cache: median, maximum | Not in it: median, maximum |
|---|---|---|---|
| Any item | 33 to 39 | 1.1 ms, 37 ms | 4.8 ms, 73 ms |
| An item, by its share of the transfers | 606 to 652 | 8.7 ms, 29 ms | 36 ms, 111 ms |
| Any player | 822 to 829 | 11 ms, 38 ms | 55 ms, 135 ms |

The whole command took 29 to 51 ms with a warm cache. In `scenarios/festival_operations.toml` the
service used 0.08 cores and 93 MiB, and a backup every 30 s used 0.015 cores and 95 MiB.

# Changing the shard count

**Problem.** `init` fixed the shard count, so a community had to guess its final size on the first day. Three things tie a stored city
to that count: each id starts with the shard that answers for it, the outboxes are numbered per pair of shards, and the history has one cursor per shard.

**Design.** A restore joins the cut into one store, and divides that again (`src/authority/reshard`). One path then serves every pair of counts.

| Question | Chosen | Rejected without building it, because |
|---|---|---|
| The ids of a removed shard | `WorldDefinition.retired_shards`, with a home shard and the counters | Renumbering can't find the ids in scripts' tables and in integrations. The prefix modulo the shard count needs no field, but changes how every existing city routes a message to an invalid id. |
| Loans | Returned, and restored by the lender's node | Restoring them offline would repeat the node's merge of server sections and teleports. |
| Notices for the key directory | Applied with `KeyRegistrar` | Rebuilding the directory from the objects, as the repair of a cut does, decides granted claims again. |
| Roots without a position | In their home shard | Spreading them costs two tombstones for each of possibly millions of records. |
| Indexes | Rebuilt by the restore | A leader fills 25,000 objects per second, and queries would wait meanwhile. |
| A stored field that is added later | A list of handled fields, which a test compares with the schema | Copying shard 0's value would silently drop the other shards' values. |

**Borders.** Each cut of a k-d tree minimizes the misplaced share of the load, plus the share within 48 m of the border, plus a penalty for a crowd that exceeds both.
The second term had the factor 2 at first. It then pushed borders out of a dense quarter: the largest of 8 districts had 1,376 of 8,000 objects.
With the factor 1, it has fewer than 1,250.

**A wrong guess.** The first fuzz test expected every division to succeed. In 23 of 120 seeds, the scripts had coupled objects that were over 160 m apart
while the city had one shard. The test now measures the widths itself, and expects the refusal exactly then.

**Measurement.** `festival_dormant.toml` with 60,000 offline characters of 8 items each has 600,000 objects. Each restored city ran under `up`, and
its backup was the next input. The times are those of the whole command, with three replicas per shard, on 4 cores of a busy machine.

| Shards | Three runs (s) | Peak memory (MiB) | Objects per shard |
|---|---|---|---|
| 1 to 4 | 8.0, 8.1, 8.0 | 566 | 136,153 to 157,976 |
| 4 to 2 | 7.7, 7.0, 6.7 | 573 | 291,326 and 308,674 |
| 2 to 4 | 8.3, 6.4, 7.1 | 586 | 135,458 to 157,119 |

An imported city of 100,000 offline characters and 500,000 records with two indexes took 11.3, 10.5 and 11.2 s for those steps, in one run each, and up to 729 MiB.
Shard 0 kept all of its records.

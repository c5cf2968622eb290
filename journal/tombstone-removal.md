# Removing tombstones

**Problem.** A shard kept a tombstone for every root that had ever passed through it, and shard 0 one for every
deleted object with a key. They had five readers: import deduplication, routing, the refusal of late key
claims, the causal order of the history and of backups, and a gateway's search for a sealed object.

| Option | Why not |
|---|---|
| Expire by age or count | A source that was down for longer repeats its import and revives the root. |
| Report every move to the shard in the id, and keep no other tombstone | Every character has an id of shard 0, which would save every crossing in the city and lie on every route. |
| Tell all shards of each deletion | Up to 255 records per deletion, and links between all pairs. |
| Follow the tombstones forward from the shard in the id | Misses B after A, B, A, C. |
| Number the groups, and send notices back along the imports (kept) | |

Tombstones of existing roots stay. They are bounded by the size of the world, and keep routes off shard 0.
The safety argument is in `docs/internals/districts.md`. Claims no longer need tombstones (`key-claims.md`), and the
history compares group numbers instead of epochs.

Groups may be imported out of order, since the sender sorts them by slot. The destination therefore keeps
the highest gapless number and the few above it, which the source's outbox bounds.

Three mistakes were found on paper.

- Only the deleting shard notified the shard in the id. While those two are cut off, a message bounces
  without end between that shard and one that has removed its tombstone. Now each remover notifies it.
- Numbering the outbox of 0.2.0 at the upgrade is not enough: the destination may already have imported and
  deleted the root. Such tombstones are permanent, and their number never grows past that of the old roots' visits.
- A gateway asks the destination about a sealed object, and "unknown" now means either not yet or no longer.
  It also asks the shard that sealed it, where "unknown" can only mean deleted.

# A provisional history while a district is down

**Problem.** The console reads each log up to 100 ms late. If every replica of shard 1 stops, its last records are
unread, and shard 0 may already have imported a payment from them. The merge stops shard 0 at that import. It already
lets a shard continue that depends on neither, but in a busy city nearly all do. Staff then saw nothing new anywhere.

**What really depends on the unread records.** Let S be the unread `transfer.send`, D its delivery, and C the recipient's
next chat line. The promised order is S, D, C.

| Consumer | Needs S first? |
|---|---|
| `events` and webhooks | Yes. A cursor passes each sequence once, and sequences are in causal order. If C gets one now, S gets a higher one, which breaks the order, or a lower one, which the cursor has passed. |
| A return by transfer | Yes. The unread records may have moved the same units, so a trace without them can take a bystander's goods. |
| A backup | Yes. A cut with D and without S duplicates the payment, and one without D can't have shard 0's later records. Shards that depend on neither are still saved. |
| An object's history, a scene | No. They have no cursor, and can say what is missing. |

So the first three keep waiting: their promise of a right answer wins over availability.

| Option for the last row | Verdict |
|---|---|
| Write entries out of order, or record a gap | No: it breaks the first two rows for good, although nothing is lost. |
| Reserve a range of sequences for the unread records | No: they may depend on later records of shard 0 in turn, so no single range is causal. |
| Derive S from the import | No: the import lacks what preceded S in its shard, such as the theft of those goods. |
| Provisional rows in the same database | No: they need their own size limits, erasure and movement, and backups would copy them. |
| A second database, written by a second `Indexer` (kept) | It has all of those already, and its deletion leaves no bytes in the history. |

These options were compared by reasoning; only the last was built.

**Design.** The state's second copy, which already served `players` and `object`, feeds that indexer. The database starts
with the history's cursors, keys, pending causes and erased characters. A query reads it before the history, and drops
what the history has by then. The service deletes it after the commit in which the history has caught up, and at each
start. An erasure's rewrite is refused while it exists.

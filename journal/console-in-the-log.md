# The console's state in the log, and a second console

## Problem

The members, the staff log and the idempotency keys were only in `console.sqlite`, and the webhooks' cursors and the erasure
list in other files of that machine. In a model-run launch trial of 0.6.0, losing the machine took about 25 improvised
commands, after which a repeated shop order paid twice. A backup on another machine lacked all of it.

## Where the state lives

| Option | Verdict |
|---|---|
| Keep copying the database into backups | It loses the keys of the last interval, which are exactly those that a shop repeats. |
| Objects of the kind `record`, changed by the service character | A key needs a unique-key claim and a wake, on a node. Members would need a node and a gateway to change, and would appear in exports, searches and resharding. |
| Typed tables and rules in the state machine | Every new column would be a rules version. |
| One opaque table in shard 0, with a compare-and-set record (chosen) | The log stays generic. The table uses the packed pages of dormant records, so it costs nothing per tick, and checkpoints share it. |

The service character is in shard 0, so an operation's row precedes its action in one log. Every cut that has the action has
the key, and a backup needs no second copy that is reconciled with the cut.

## SQLite stays, as an index with an outbox

| Option | Verdict |
|---|---|
| Query the followed state directly | A console that restarts while the log is down has only its last checkpoint, in which a revoked token is valid again. The staff log also needs three indexes. |
| Propose each change, and then apply it locally | One commit per change, in series. `staff revoke` would fail while the log is down. |
| Change SQLite, and let triggers fill an outbox that one thread proposes (chosen) | Changes share a commit, and a migration is an outbox with every row. |

This needs output commit. An action is sent only once the log has its row, and a result is acknowledged to the character, or
returned by the API, only once the log has it. So status 202 means that the log has the operation. While shard 0 is down, a
request gets 500 or 503 where it got 202; answering 202 from the local row would be wrong for a primary that is only cut off.
A console that reaches only followers can no longer act either, because they forward no proposals. `drain` is the exception:
it needs no row to be safe, and is most useful in an outage.

## Fencing and takeover

Each record replaces the table's head and expects the previous one. A takeover is such a record, so the former primary's next
one is rejected. What it can still send are actions whose rows the log has, with their sequences, and the character drops
repeats. A review had proposed the character's login epoch as the fence, but a former console can log in again.

Which side wins at a start: the database saves the version of a proposal before it sends it. It replaces the table only if the
head names this console and the database is ahead, as after a crash or a forced recovery. Otherwise the table replaces it. A
first draft accepted a database that was one version behind, for a crash before the reply; an old copy is indistinguishable
from that, and lacks a batch of keys.

A lease with heartbeats would add a record every few seconds to each idle city, and would expire during an outage of the log.
Instead a standby writes a challenge each second, and takes over after eight that the log has answered and the primary has
not. A console alone writes nothing.

## The cursor

Each history merges the shards by arrival, so a sequence means nothing to another one.

| Option | Verdict |
|---|---|
| A deterministic merge, by time | It must wait for a watermark of every shard, so an idle or stopped one stalls the feed. It also needs one thread. |
| The primary saves its order in the log | A second stream as large as the history's rate, and a standby can't index without it. |
| Sequences that jump to the wall clock, above a saved limit (0.6.0) | It refuses a former cursor, or skips entries if the clock was set back and the limit is lost. |
| The last passed entry of each shard (chosen) | The order within a shard is the log's, and so equal everywhere. |

A position is the entry's id: log id, log index and ordinal. The log id keeps a restore or a forced recovery, which reuse
indexes, from hiding new entries. The entry's time only serves a history that has never seen that log. The cursor also has
the issuer's sequence, which selects no entry and only keeps a gap from being reported twice. A page is still read in local
sequence order, so it stays causal, and omits what the cursor has passed.

The format depends on neither one file nor one writer:

- **A history that is divided by period** resolves each position in the file whose range of log indexes has it, and pages across
  files in order. An expired file is a gap before the oldest position.
- **One writer per shard** needs no shared sequence. A page is then any causal interleaving of each shard's entries after its
  position, and the issuer's sequence becomes a count of gaps per shard.

`sequence` remains in `transfer`, `before` and `as_of_sequence`, which staff use within one page view. A return's mark had a
sequence too, and found its transfer only at or above it; it now uses the id. `history_order` remains, so that a restore keeps
those numbers. The cost is two more indexes on `entries`.

## Measurements

On a shared machine with a load average near 65 of 32 cores, so the times are upper bounds.

| Measurement | Result |
|---|---|
| Fault to the next confirmed order, in `tests/client_audit/consoles`, six runs | Deleted primary 8.6 to 9.3 s; with the leader 8.7 to 9.8 s; both consoles 9.1 to 10.9 s; paused 8.8 to 9.2 s |
| Median time of an order, one at a time | 50 ms before and after: both extra commits fit in the step |
| Orders per second with 24 in flight, three runs each | 343 to 416 in 0.6.0; 259 to 343 now. One token may send 200. |
| The same while the replicator waited in SQLite's busy handler instead of at the mutex, with 200,000 rows | 104 to 119, against 139 to 342 |
| 200,000 operations with random 32-digit keys | 9.7 MB in a backup; 9 s to migrate, and 9 s to load on an empty disk |

So a console with an empty disk needs over 30 s from about 400,000 operations on, and first reads the log since its backup. A
running standby has loaded both.

The audit found that a console with an empty disk answered 401 until it had loaded the members. It now answers 503.

## What remains of the former design

Files of 0.6.0 and earlier have a copy of the database, so their importer stays, and every restore works on a database that
it then exports as the new table. The detection of missing keys stays for a database that was lost before its migration.
`restore --from-replicas` prefers the local database, because only that has the keys of lost records.

# Import, erasure and world fields

## Import

Moving 20,000 characters with 15 stacks each into a city took 536 s, with one action per object. The target was 20 s.

| Option | Verdict |
|---|---|
| Actions of a service character | The starting point. Each object costs a wake, a step and a handoff. |
| A saved position in the file, with a digest of that file | Not built. After any edit of the file, a repetition would create every row again. |
| A unique key for each row | Not built. An object has one key, and a record with a key leaves the packed pages. |
| Records that create dormant objects, and a paged table of hashed row ids (chosen) | A row costs 17 bytes for good. Ids are reserved first, so references may form cycles across an interruption. |

One run each, with the command and the whole city (3 replicas per shard, 4 nodes, 2 gateways and the console) on 2 cores of a machine with a load average of 55:

| Input | Dry run | Import | Repetition | Export of the 320,000 objects |
|---|---|---|---|---|
| JSON Lines, 1 shard | 1.1 s | 6.0 s | 1.3 s | 2.3 s |
| Two CSV files with a row for each stack, 4 shards | 3.5 s | 9.5 s | 3.2 s | 2.5 s |

One record is in flight at a time, which leaves the leader's apply stage time for the city. Pipelining was not tried.

The first version granted every vehicle to a node of shard 0, as an edit's placements are. The checker then reported vehicles over 256 m
from their shard's district, so the record now seals them for their own. An edit had the same fault, and now shares that code.

## Erasure

| Option | Verdict |
|---|---|
| Delete the characters | Not built. Nothing else deletes a character, and it would burn the goods. |
| Find personal fields through an index | Not built. Items have no indexes, and a forgotten index would be a leak. |
| The console scans a cut, and repeats until the scan finds nothing (chosen) | It needs no saved plan, and covers what an `on_logout` handler writes. Each pass reads the whole city. |

One erasure in the city above took 1.4 s, with the rewrite of its 54 MB history. The search of the files' bytes found a leak that the design had missed:
the history's `transfer.create` of a character had its name.

A list of bare ids would erase strangers once an operator starts a new world in the same directory, because ids restart. Each line therefore has a checksum of the account.

## World fields

An ordinary object would be atomic, but every read from another node would fetch it. The fields are instead a map in which the highest version
wins, so each replica, node and gateway only merges. A node sends its batch right after an assignment, because its other partitions
can already read the value. With clocks that differ, a restore to a time had the merge of an assignment from just after that time. A cut now
has a merge only once some shard has that version. A forced recovery may lose the assignment for good, so a recovery from at most a day before the merge waives that.

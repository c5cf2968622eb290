# Resuming the feed

**Problem.** After a leader change, a subscriber must continue without moving backwards.

## First design: a snapshot

| Option | Cost |
|---|---|
| Resume by index: the new replica replays the changes since then | A replica has only its latest state. To filter old entries by topic it would have to keep each entry's changes with the placements before and after, for every topic, on every follower. |
| A new snapshot, answered once the replica has applied the subscriber's last index | One snapshot per subscriber and leader change. States between the two indexes are not delivered. |

Chosen, by reasoning: the snapshot. It is the same path that a slow subscriber needs anyway.
Skipping is harmless to the promises because nothing that must be delivered exists only as a change:
results stay in the character until acknowledged, and inventories are state. The skipped steps fall
in the fault's own window. A consumer that needs every event, such as a history index, has to read
the log and not the feed.

Subscribers read from the leader, which learns of a commit first.

Movement slices are grouped by the cell in which an object starts its step, so a subscriber of that
cell always has the state that the row is relative to. An object that crosses into a subscribed
cell arrives as a full upsert, and one that a transaction touched is upserted after the slices. The
replica never re-encodes a slice.

## Second design: resume by index

The reasoning above was wrong about the cost. A killed leader stalled players for 221 to 378 ms, and for
1.2 s with 10,000 players, although the election takes about 10 ms. Leaving slow machines also needs a
leader change that is cheap enough to do on suspicion.

| Option | Result |
|---|---|
| Keep the raw records, and filter them on demand | Not built: an upsert needs the object as it was after that record. |
| Subscribers keep their topics at every replica | Not built: three times the requests, and followers would answer them at other indexes. |
| Every replica turns each record into an immutable entry, and keeps one second of them (kept, d28e920) | An entry shares the objects' data. Live updates and replays use the same code. |

Details that the first sketch lacked:
- Topic changes may be in flight. The subscriber resumes with the topics that it had at its index, and
  sends the unanswered changes as a second request.
- After a forced recovery, an index may name another state. The request also has the world time.
- A replay must not send an event before the state of its record, or a channel's membership is judged too early.
- Each node's attachment scanned the store for missing grants. Replicas now keep each session's latest
  4,096. Only the last index would not do, because a grant is often in flight.
- The history's clock skips outages, or a 1 s election would empty it.

Festival peak, two kills and two planned transfers in 33 s, on an idle 8-vCPU cloud VM. Three alternating runs, d28e920 by itself:

| | Snapshot | Resume |
|---|---|---|
| Longest stall of the run, ms | 365, 361, 395 | 120, 143, 110 |
| Observer p99, transfers included, ms | 179, 182, 221 | 65.5, 72.7, 63.6 |
| Peak memory, MiB | 808, 787, 790 | 783, 838, 775 |

Six more runs there, three of that binary and three near 9521b0a, give 12 injections of each kind:

| Longest stall, ms | Minimum | Median | Maximum | Goal |
|---|---|---|---|---|
| Killed leader | 106 | 113 | 148 | 150 |
| Planned transfer | 106 | 112 | 128 | 100, **missed** |
| No fault (six runs of 12 s) | 113 | 115 | 127 | |

So a transfer no longer shows in the longest stall. That is the longest latency of any input, and one
input that misses one step has up to 50 + 50 + 10 ms. The goal needs a run without any such input.

**Trace.** Log lines of a temporary build at festival load, on a busy shared machine, so each figure is an upper bound.

| Milliseconds after the loss, or the start of the transfer | Two kills | Two transfers |
|---|---|---|
| Elected | 10, 8 | 7, 4 |
| First entry committed; the leader's service starts within the same millisecond | 14, 14 | 15, 5 |
| All nodes attached | 26, 24 | 32, 10 |
| Both gateways resumed | 26, 44 | 33, 20 |

The roofline is three syncs and four round trips, about 2 ms on loopback. The rest was not separated from the wait for a CPU.
**Not measured:** a leader change with 3,000 or 10,000 real players. The only machine that was free for it
was saturated by other work, and both versions stalled for seconds there.

`feed_benchmark` has the feed's share at 10,000 players and 20 gateways:

| CPU time on the new leader | ms | Machine |
|---|---|---|
| Snapshots (27 MB) | 1,069, 1,241, 1,503 | The idle VM |
| One pass over one slot of history for each subscriber | 43, 56, 61 | The busy one |
| One pass for all subscribers that resume in one poll (2.2 MB; kept, f14f561) | 23, 16, 21 | The idle VM |

The separate passes were expected to be cheap, since most of their lookups miss. But each costs as much
for a node with ten topics as for a gateway, and there may be hundreds of nodes.

## Overload

An overloaded gateway sends its next probe only when it has read the answer to the last one, so the
leader took it for cut off, transferred its leadership, and caused more snapshots.

| Change | Result |
|---|---|
| Count the gateway's inputs as contact | Not built: they also arrive through a link that is broken in one direction. |
| A receipt every 200 ms while a probe waits, sent in the poll | Still a transfer on a starved machine, probably because the backlog delays the poll too. |
| The receipt is sent and flushed while the backlog is read (kept) | |
| A subscriber whose queue overflows continues from the history (kept) | Saves the snapshot after a short pause. One that is slower than the feed still needs it. |
| Large snapshots take turns, at 12,500 objects per slot, and silence counts from their end (kept) | Before, with 5,000 players, snapshots in one poll took half of the leader's thread and cost it the quorum. |

Afterwards, one run of 3,000 players on a saturated machine, with gateways up to 1 s late, had no such transfer.

## Followed roots in a replay

At d90c5eb, 6 of 137,000 simulator seeds showed a client its vehicle at a later tick than a coupled
object. That object had only the fine layer and was outside the subscribed cells, so only its holder
topic reported it. The history has such steps only in slices. A replay omitted them and ended with an
upsert, so a round during the replay sent the group at two ticks. The round scheduler and the view
deltas were suspected first, but the mirror itself was inconsistent.

| Option | Result |
|---|---|
| Keep a pose row for every step | Not built: a follower doesn't know the holder topics, so it would encode all rows. |
| Answer such a subscriber with a snapshot | Not built: one trailer would stall a gateway at each leader change. |
| Replay the slices of each cell that the root was in (kept) | All six seeds pass, five of them with unchanged logs. The mirror ignores rows of objects that it lacks. |

Rows are relative, so a holder topic now also reports a step with zero velocity. The feed's property
test had exempted these roots' movement, and no longer does.

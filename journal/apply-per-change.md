# What remains on the apply thread, and why four shards were slower

**Problem.** At 10,000 players the leader's apply thread took 0.66 to 0.71 core, against a required 0.35, and a follower's 0.4. Four shards
had a p99 of 383 ms against 143 on one, with 1,119 trail requests per second. [The tables](where-the-time-goes.md#a-cheaper-mirror-thread) have those runs.

**The first guess was wrong:** that apply visits rows which keep their velocity. It has not since [motion blocks](motion-blocks.md). Its work followed the
changes already, but each change missed the cache many times, and half of a leader's thread is not apply at all.

## Method

`one_shard_10x.toml` with all 600,000 objects, 4,000 players and small views ran on 8 CPUs of a machine with a load average of 40 to 100. One follower had the old
binary and one the new, so both applied the same records at the same time. `perf` sampled them at 1,500 Hz for 7 s. `bench/replica_threads.sh` runs that load with one binary.
CPU times on that machine varied twofold between runs, and the leadership often moved, so only the comparisons within a run mean anything.

## Changes

Samples of one follower, old and new, in three runs:

| Change | Function | Old | New |
|---|---|---|---|
| A member keeps its position in its block, so an edit shifts 6 bytes per row instead of 34. A 16-bit deadline per row replaces the scan of all motions at each exit. A block is one allocation. | `check_rows`, `move_objects` | 187, 160, 173 | 148, 116, 94 |
| `ApplyResult::steps` has each player's new state, which was looked up five times. | `make_feed_entry` | 66, 50, 55 | 46, 29, 45 |
| The same, and one undo log for all trails instead of a list of blocks each. A sample takes 16 bytes instead of 12. | `CharacterTrails` | 72, 53, 67 | 40, 40, 44 |
| The topic index overlaps the misses of a batch's crossings. | `TopicIndex` | 64, 46, 46 | 45, 26, 42 |
| Key buffers are not zeroed, and have four times the keys instead of twice. | `read_batch` | 132, 103, 83 | 110, 92, 82 |
| The coverages of grants are pruned once per slot instead of per batch. | `RecentGrants` | 32, 15, 24 | 23, 16, 21 |
| The history prefetches the reference counts that it releases. **No gain,** and removed again. | `FeedHistory` | 32, 37, 53 | 31, 35, 53 |
| All, with transactions and parsing | `apply_entry` | 961, 743, 834 | 757, 616, 711 |

`apply_benchmark`, cold caches, side by side: a straight row took 7.4, 7.5 and 7.5 ns, and takes 5.2, 5.8 and 5.2. A steering row took 16.4, 16.5 and 16.1, and takes 17.6, 12.9 and 12.4.
Two earlier pairs, before the key buffers changed, had 15.7 and 16.3 against 17.6 and 17.0: the row's position is one more load.

On separate machines with 10,000 players, one run each, **the leader's thread took 0.50 core at 474e1142 and 0.58 at 9b91e50e, which misses 0.35.** The followers took 0.29 to 0.39.
The leader finished the median slot after 18 and 15 ms, against 19 and 23 before. The machines differ between the runs.

A later change maps the 29,000 pages of a checkpoint's copy on a background thread. Zeroing new pages was 8% of the leader's samples in one profile of the separate machines,
and 1% here. Only the second run has it, so it shows no gain yet.

## What stands in the way

| Share of the leader's thread, 4,000 players, after the changes | Work |
|---|---|
| 30% | Sockets, TLS and wake-ups, in about 40 cycles per slot |
| 14% | Movement: 10,000 slices, with an estimated 700 crossings per slot |
| 9% | Feed entries, topic index and trails |
| 9% | Requests: parsing records 3, copies for the feed 2, targets 2, locations 1 |
| 8% | Transactions and their parsing. With 10,000 players there are 2.5 times as many. |
| 6% | Grants |
| 5% | The coordinator's sample, which reads every player four times per second |
| The rest | Raft, the checkpoint and the other components, each below 3% |

| Option | Result |
|---|---|
| Huge pages in one follower | 11.29 against 11.35 ms per slot |
| The feed from followers | It would take the copies and the messages to the feed off apply, which are 4% of that thread, and break [three guarantees](hedged-feed.md). Not built again. |
| Status, trails and peers' TLS handshakes on other threads | On one shard, the profile shows neither status nor handshakes above 0.7%, and no trail request. Not built. |
| One message per node and slot | By reasoning: an action across partitions needs a target request, a handoff order, a commit and a grant. With a slot for each, it would exceed 150 ms. Not built. |
| Holding the early steps' updates for one write per gateway | Estimated at 60 of 685 packets per slot. Not built. |
| One record for all partitions of a node | It needs new rules, and saves only the fixed part of 56 of 130 entries. Not built. |
| Players' batches ahead of NPCs' work | The [early step](early-steps.md) does that already. The log's order allows nothing further. |

## Four shards

| Cause | Evidence | Change |
|---|---|---|
| A gateway whose feed is 250 ms late searched the route of every session, in every round that skipped steps. In a crowd the ticks run ahead of the slots, so each reply had the whole trail. | 5.5 kB per reply. With 4,000 players on overloaded gateways, 11% of all replicas' samples, and 7% of the mirror threads' | No search if the skipped steps can't reach another district's margin: 2% and 1%, with other changes to the gateways in between. Switches and double teleports still search. On separate machines, 85 requests per second remain. |
| Every shard's first election went to the lowest address, so one machine had all four leaders. | In both rehearsals. In the second, all four were replaced as slow, two of them during the logins. | A tie starts at the shard's number. Four shards now start on machines 0, 1, 2 and 0. The next rehearsal still had three transfers, and a login p99 of 2.1 s instead of 7.5, with other changes. |
| Gateways were planned per district, and some had areas in two. | 19% more feed bytes than on one shard, and 47% more CPU outside the workers, with twice the steal | Left to the placement controller |
| A late gateway may read two slots from one link before the other link's first, which forces a further round. | `publish_before` had 22% of the mirror thread against 7%, in one profile each | Not verified, and unchanged |

After these changes four shards had a moves' p99 of 202 ms against 130 on one, in one run each, so **they are still slower.**

**Location requests are harmless.** A gateway asks about each object that leaves while one of its cells is unanswered, so their rate follows the changes of subscriptions.
They took 1% of the leader's thread.

## A shard 0 without a district

At 30,000 players, shard 0 saturated before the others. From six shards on it now has no part of the city.

| Option | Result |
|---|---|
| An empty area | The areas would no longer tile the plane, and the console's character needs a position in shard 0. Each user of the areas, and the checker, would need a special case. |
| A strip of no width on the bounds' edge | Everything within 256 m of that edge would still read shard 0. |
| **A strip 8,192 m outside the bounds** | Chosen. No rule changes, and stored cities keep their areas. |
| An option instead of a threshold | `init`, `restore`, `cluster.toml` and the scenarios would each need it. |

Searches and queries still ask every shard. Limiting a search to nearby districts [gave wrong answers](waits-for-stopped-districts.md) when it was built.

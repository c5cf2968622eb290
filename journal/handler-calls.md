# A handler call stays in the object that it concerns

## Problem

A pending call could be in five stores: the triggers, the kept calls, an overflow account, the saved poses of a loan,
and a list in the node's memory. Each move lost something. An item's calls in an overflow account were discarded
after a gift. Saved poses had no login epoch, so a takeover reordered logins and zone changes. A full shard refused
the overflow account itself.

## Options

None was timed; they were compared by reading.

| Option | Verdict |
|---|---|
| One strict queue per root | Rejected. One failing zone handler blocks all others, and an item's call must follow the item. |
| One store per cause, with backpressure | Chosen. |
| Retry times saved in each call | Rejected. Every failure and every wake-up rewrites the object, and the `is_due` flags needed a limit of 128 KiB per transaction. The schedule is in memory, and a new owner retries at once. |

The presence queue is a top-level field of the server section, because a loan's restore merges per top-level field.
For the same reason the converter puts an overflow account's presence calls into the root's kept calls, and not
into its queue: it may have only borrowed that root.

A full queue refuses teleports, except in `on_create` and in the queue's own handlers, which could otherwise never
empty it.

## Wall timers

A timer that ran while the clock was 2 minutes ahead saved a due time 2 minutes ahead.

| Option | Verdict |
|---|---|
| Rewrite the due time when the clock regresses | Rejected. A clock that is briefly a day behind would then fire every timer of that day. |
| A second deadline on the world clock | Rejected. A restarted shard's world clock jumps forward by its downtime. |
| A saved upper bound of the remaining time, counted on the monotonic clock | Chosen. That bound is never early. A handoff saves the reduced bound. |

## Mistakes

The split of `ScriptSystem` first omitted the retry of failed timers at a reload; two existing tests found that.

## An independent attempt to break it

On the real programs, six players on two shards claimed keys for nested items, took each other's items, had parcels returned and crossed
zones while every handler failed. With node kills, pauses and a leader kill, the corrected script completed 210 of 210 claims and 261 of 261
returns, and every zone change in order. Three cities that release 0.4.0 wrote with overflow accounts completed all of their 3,184
claims and 999 returns, also with offline players and changed holders.

| Fault | Fix |
|---|---|
| A reload without `on_message_return` consumed the waiting messages: 48 of 211 calls completed. | While the object is full, a return without a handler waits too. Nothing saved tells whether it ever had one. |
| After a step of -0.8 s, a wall timer of 3 s stayed early, and recovered only 50 ms per repetition. Its monotonic delay was capped at the interval. | The delay reaches to the next due time, which is at most 1.5 intervals away. |
| The changes of 600 overlapping zones exceeded the server section, and no handler ran. | At most 128 zones may overlap. A teleport between two such sets with names of 61 bytes lost no call. |
| A world that release 0.4.0 saved with 600 overlapping zones still ran no handler. | Beyond 40 KiB of presence state, with a full queue, a change is queued only as the queue drains. All 1,200 calls of an entry and a logout run. Below the limit of 128 nothing is deferred. |
| In such a world, a logout or a handler's teleport omitted both calls of a zone whose entry was deferred. | The character saves each pose whose changes did not fit, in about 15 bytes. That is the list which 0.4.0 used for loans, so its converter is deleted. Using only the first 128 zones was rejected, because it changes saved worlds. |
| A reload without any script consumed the waiting returned messages. | They wait under the same condition as those without a handler. |

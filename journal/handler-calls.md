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

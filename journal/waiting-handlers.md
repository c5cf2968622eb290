# Handlers that wait

A handler that needs a page, a key or an object is undone and run again. Release 0.5.0 kept one job per root, cached
answers by their query, and repeated every request. Independent model testers then showed over twenty bugs in three
families: calls shared a job, a rerun mixed inputs of different ages, and waiting jobs had no flow control.
[The architecture](../docs/internals/architecture.md#handlers-that-wait) has the present rules.

## One job per call

A job's key is its cause: a message id, a kept call, a zone, a claim or a timer's call number. A timer keeps that number
when an overload postpones it, so its saved due time could not be the key. No code tells a job that its cause is gone.
Instead, a pass over a root's causes that runs nothing erases the jobs that it has not met.

The first version let every later call overtake, and two older reproductions failed: a later timer deleted the object of
a waiting one, and a message overtook the retry of a kept `on_create`. Both now wait. Other effects of a later timer may
precede those of an earlier one, since otherwise one search near a stopped district would stop all of its object's timers.

## Which answer a rerun may use

| Option | Verdict |
|---|---|
| Patch the page with the partition's later changes | Wrong: a message or a handoff brings in the effects of other shards' later changes. |
| Give the rerun the old values of the objects | Wrong for a handler that writes: it would decide on outdated state. |
| Compare whole objects | Correct, but any timer of the actor would outdate every answer. |
| Compare a hash of the values that the script has received | Chosen. Scripts are deterministic, so an equal hash means an equal run. |

These were decided by reasoning; only the last was built.

The hash treats all new ids as equal, so the manual's first example, which creates a record and then queries, takes one
round trip. Values that change by themselves are replayed instead, and only to a run whose hash has matched so far.
Built-in rules read the present state. A teleport ends the replay of a pose.

Validation alone starves under contention, so a job that has lost an answer reserves what it has read, and younger
writers wait. Readers don't, so they repeat their queries together. After three lost answers a job is probably a writer
too, and waits for the older reservations before it asks again. Otherwise n writers would need n²/2 queries.

The log accepts only ascending ids, but allows gaps. A job whose query depends on a new id therefore starts at least 64
ids ahead, and four times as far whenever others pass it. Reserving lower ids would have changed the log's rules and both
oracles.

## Flow control

The node limits requests, because it alone knows which are players'. The limits are per index, so an unready index or a
stopped shard delays no other source. The leader answers an unready query at once and keeps no state for it.

The testers' scripts, once each on four shared CPUs:

| Case | Before, by the testers | After |
|---|---|---|
| 15,000 timers query once | None completed in 150 s | All complete, each with one rerun |
| 150,000 such timers | Not run | All complete; a bystander waits under 5 s |
| 4,000 pages of 250 kB | 13 leader changes in 120 s | None; a bystander waits 64 ms |
| 100 players read 250 kB at 100 Mbit/s | A bystander waits 8.3 s | 0.4 s |
| 12,000 timers after a district's outage of 30 s | No result for 64 s | A bystander waits 60 ms |

## Tests

`HandlerConsistencyTest` passed 210 runs, of which one [found an older bug](bugs/wall-timer-repeats-within-step.md) by its
duration. It fails in its first seed if answers ignore the hash. `WaitingHandlerTest` fails without the limits.

## Later changes

Testers then broke the replay of searches and world fields, and the reservations. A replayed input now
[ends with another handler's change](bugs/held-search-is-outdated.md), and reservations cover those inputs too. They
[yield to awaited `on_create` calls](bugs/query-blocks-awaited-on-create.md) and
[to players](bugs/reading-timers-block-writer.md). The simulator test got a workload in which all handlers contend for one
object, at round trips of 60 to 200 ms. It found two faults in the first versions of these fixes.

## Not fixed

**A search waits while any district is down.** Every shard can have an object in transit to any place, because a teleport
is confirmed by its source alone. A searcher sees the same silence whether or not the stopped shard confirmed one just
before it stopped. Only a teleport that waits for its destination, or for a quorum of shards, would tell them apart, and
a player could then not be teleported out of a district that is cut off.

**Zone entries beyond 40 KiB of names wait,** in worlds from before the limit of 128 overlapping zones. A call runs exactly
once across edits only if the character saves which zones it has entered, and its server section is full. A saved pose
names them only until the zones are edited, and hashes of the names only move the limit.


**One object whose migration fails blocks the queries of its type.** Its indexed values in the new version don't exist, so no
page can be known to be complete. Omitting it would report a taken plate as free, and its old values may have another
unit. The query therefore waits until the migration is corrected, and `status` names the object.

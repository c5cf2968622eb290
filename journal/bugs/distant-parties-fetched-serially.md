# A backlog fetched its distant targets one at a time

**Found by** the long audit (`../loans.md`). With 50 ms between shards, the last of 60 actions waited over 5 s.

**Cause.** Only an actor's first action requested its target.

**Fix.** After an action has waited 15 ms for its own target, `TargetPrefetcher` requests the targets of the actions of the same type
among the next 16. Prefetching every target was rejected: a script that only sends its target a message would lock it for nothing.
The requests are younger than the waiting action's, so wound-wait still excludes a deadlock.

**Tried and undone.** 7133e9d also requested the objects in the queued actions' arguments. A model tester of that change showed that
64 prefetched loans of large stashes starved the waiting action, which ended as `unavailable` without a fault. It also locked
players that the handler never read (`fixed/handlers/prefetch_locks_unread_player.js`).

**What remains.** An object that a handler computes, or finds in a field, is unknown until it runs, and may depend on the previous
action's result. Those and the arguments are fetched one at a time (`DistantArgumentBacklogTest`).

A teleport to another district ends its target's loan, so a later teleport of that target can't be prefetched (`TeleportBacklogTest`; consecutive
teleports of one target, my first guess, are fast). The
long audit on four shards showed this with seed 401, on six CPUs: after a 10 s outage, the operator's queue drained at about 14 teleports
per second, and 28 actions waited 5 to 6 s. The cause is inferred from that rate and the test. No fix was attempted.

**Test.** `DistantBacklogTest`, for a script, a remote payment and a teleport.

**Cost.** A prefetched target is lent until its action has run, or for 1 s without progress.

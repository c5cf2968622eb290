# A backlog fetched its distant targets one at a time

**Found by** the long audit (`loans.md`). With 50 ms between shards, the last of 60 actions waited over 5 s.

**Cause.** Only an actor's first action requested its target.

**Fix.** After an action has waited 15 ms for its own target, `TargetPrefetcher` requests the targets of the actions of the same type
among the next 16. Prefetching every target was rejected: a script that only sends its target a message would lock it for nothing.
The requests are younger than the waiting action's, so wound-wait still excludes a deadlock.

If the action waits for one of the first four objects in its arguments, those at the same index are requested instead.

**What remains.** An object that a handler computes, or finds in a field, is unknown until it runs, and may depend on the previous
action's result. Those are fetched one at a time (`KnownDefectComputedObjectsAreFetchedSerially`).

**Test.** `DistantBacklogTest`, for a script, a remote payment and a teleport.

**Cost.** A prefetched target is lent until its action has run, or for 1 s without progress.

# A late feed cut all views of a thread to one frame per 150 ms

**Found by** a model developer, by reading. A directed test showed that a round trip above 150 ms to a city's only shard had the same effect on an idle gateway.

**Cause.** Any probe that waited over 150 ms counted as the thread's own backlog, to which it responds by coalescing steps.

**Fix.** Steps coalesce only if the thread has recently gone 75 ms without draining the feed, or lacks CPU time. A first version dropped that verdict as soon as the feed was drained.
It changed the first second of a CPU steal enough that `GatewayControlTest` left three clients on the starved gateway.

**Tests.** `UpdateRateTest.LateFeedOfOneShardCostsNoShardAStep`, `IncompleteViewTest.TeleportInEachStepGetsEveryFrameAtALongRoundTrip`.

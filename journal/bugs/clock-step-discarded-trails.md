# A failover at a round trip of 200 ms replaced area events by the gap flag

**Found by** an independent model tester of the clients.

**How it showed.** In a city of two shards, a leader paused. A player who stood still lost the events around the failover.

**Cause.** A follower's estimate of the world clock is late by the commit delay, here over 0.25 s. The new leader took that for a step of
the clock, and discarded every trail, because their times no longer compared with another shard's. A step of the wall clock did the same.

**Fix.** Samples have log indexes, which order them against the events of their own shard and against what another shard's leader knew. A
step of the world clock only marks the earlier times as incomparable. A sample takes 12 bytes instead of 10.

**Tests.** `fixed/events/distant_failover_drops_area_events.js`, `EventAudienceTest.NoFlagWithClockSteps`,
`TrailStoreTest.ClockStepLeavesTheSamplesSinceTheKnownIndex`.

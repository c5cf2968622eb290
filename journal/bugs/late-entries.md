# Objects entered a view late

**Found by** earlier overloaded runs, and then by the simulator's new check of each frame against its log positions.

**Cause.** There were three. An object that came into range inside its tile waited for that tile's rows: 400 ms in the far tier, and without a limit while congestion postponed the phase.
An early round ignored overdue entries. A feed's snapshot, or a burst of a lagging feed, advanced the mirror without making any slot due.

**Fix.** A tile in which an object has come into range gets all its rows with the next tile update. Each of the other two makes the entries overdue, and a frame that
still lacks them has `is_view_incomplete`.

**Tests.** `ViewRangeTest.FarObjectEntersWithinTheDiscoveryInterval`, `CongestedViewTest`, `OverloadedFeedTest`.

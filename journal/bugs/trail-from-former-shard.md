# A trail from a former shard hid an area event

**Found by** a sweep of the simulator (seed 7014245 at 4eeb242b, four shards), and then on real processes by an independent model tester.

**How it showed.** A gateway's feed stalled for 0.85 s while a character teleported twice into another district. The player got neither the
event at its last position nor the gap flag.

**Cause.** While it read its backlog, the gateway requested a trail from the shard that its mirror still had as the source. That trail
ended with the departure. `TrailStore::has_trail` compared only the times of the request and the receipt, and accepted it for a later event.

**Fix.** A reply says that the character has left. Such a trail covers only the epoch of the copy for which it was requested.

**Rejected.** Requiring the request's epoch for every trail: a character that changes owners once per round trip would never get one.

**Tests.** `fixed/events/area_event_lost_after_stalled_feed.js`, `TrailStoreTest.StayThatHasEndedCoversNoLaterEpoch`.

# A resumed session did not read the districts that it had passed

**Found by** a model developer, while fixing [the audience of delayed events](area-events-judged-by-present-position.md).

**How it showed.** While a client had no gateway, its character left a border by a teleport, or visited a district.
The chat there was lost without the gap flag.

**Cause.** A session read only the shards near the positions that a frame had shown.

**Fix.** After a switch or a stall in which the tick has changed, the gateway fetches the trail and reads the shards near
it. It skips no distant event until then. An incomplete trail raises the flag. This had been rejected for its estimated
7 KB per player, but the client's last tick limits the trail to the outage plus 1 s.

**Tests.** `EventsTest.ResumedSessionGetsANeighboursChatFromBeforeATeleportWithinItsDistrict` and
`ResumedSessionGetsTheChatOfADistrictThatItVisitedDuringTheOutage`.

**Cost.** With several shards, one trail request per moving player and switch.

**Two regressions**, found by an independent model tester of this fix. Their scripts are in `tests/system/reproductions/fixed/`.

| Script | Cause | Fix |
|---|---|---|
| `route_search_fails_with_leading_tick.js` | Handoffs make ticks lead the slots. Above 15 s of lead the search started in the future, and lost chat or raised a false flag. | With over 1 s of lead it covers the last 15 s of slots. |
| `route_search_waits_for_former_district.js` | An event shared the search's trail, and waited 3 s for a stopped former shard. | A trail serves the times that its replies so far cover. An event from after the request can still wait. |

**A third regression.** The gateway estimates the lead from the character's last change, so the age of that change could hide
the lead and start the search too late. With 6 s of lead and 6 s of idling the chat still arrived, in three runs with a gateway
restart and three with a stalled client link.
An independent model tester of the events then reproduced it with a switch to a gateway that was already running:
`fixed/events/idle_time_hides_tick_lead.js`. The trail's latest sample has the time of that change. If it is over 1 s before the tick's
time, the search now repeats over the last 15 s, at the cost of a second request. Always fetching 15 s would enlarge every mass switch.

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

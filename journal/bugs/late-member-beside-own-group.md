# A late member was shown with a distant member of the own group

**Found by** a sweep of the simulator (seed 7000177 at 4eeb242b). A frame showed a character at tick 340, and the one that it linked to, 990 m away, at tick 374.

**Cause.** A copy from a late feed was frozen only if its partner was in range or in a tile. The own group is shown at any distance.

**Fix.** The own group counts too. A frame with any link between copies of different feeds has `is_view_incomplete`.

**Tests.** `DistrictTest.LateCopyWaitsForADistantMemberOfTheOwnGroup`.

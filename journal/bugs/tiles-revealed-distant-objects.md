# Tiles revealed objects beyond the view radius

**Found by** an independent model tester of the clients. The received bytes had the name of a prop 900 m above the player. The manual already admitted 105 m
beyond a radius.

**Cause.** A client got whole tiles, which have no vertical limit, and hid the distant objects itself. A near object also brought the rows of its
distant group members.

**Fix.** Each view keeps a mask of the elements beyond the exit radius of its viewpoint, and they are unused for that client. A distant member of a near
group gets a removal. [The design](../complete-views.md#range) has the options and the cost.

**Tests.** `fixed/views/tile_reveals_distant_height`, `fixed/views/tile_reveals_object_beyond_radius`, and `ViewRangeTest.ClientGetsNoBytes*`.

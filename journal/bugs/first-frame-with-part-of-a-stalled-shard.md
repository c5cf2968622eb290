# A first frame had only a part of a stalled shard's objects

**Found by** a sweep of the simulator (seed 7014772 at 4eeb242b). The first frame after a gateway restart lacked a shop 4 m away.

**Cause.** A stalled shard delays no first frame, so that its outage blocks no login nearby. The frame had the cells that other sessions had brought.
Only `is_view_stalled` hinted at that, and no client library showed it.

**Fix.** The frames have `is_view_incomplete` until the missing objects have been sent. The objects can't be had, and withholding the others of that shard would
only hide more.

**Tests.** `StalledShardViewTest.FirstFrameWithAPartOfAShardIsIncomplete`.

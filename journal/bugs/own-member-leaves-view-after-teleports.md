# A coupled container left its carrier's view after repeated teleports

**Found by** an independent model tester of the fixes to views, with one feed 200 ms late.

**Cause.** Frames [did not wait](uncoupled-member-left-view.md) if both conflicting copies lacked a source, since an
import may take any time.

**Fix.** They now wait for up to 1 s. Waiting unless a destination is stalled has no bound if the link between two
running shards is cut.

**Cost.** That client gets no frame meanwhile. After 1 s the outdated member is removed, as for a stalled shard.

**Test.** `tests/system/reproductions/fixed/views/own_member_leaves_view_after_teleports.js`.

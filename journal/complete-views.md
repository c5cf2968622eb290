# Views that are complete, or say that they are not

## Problem

About 20 of the 70 latest bugs were frames that lacked an object or showed half of a group. Each fix had added a wait or a condition, and the simulator's
audit had an allowance for each remaining case, because a client could not tell a legitimate gap from a wrong frame.

## Incomplete frames

A frame now has `is_view_incomplete` from the round in which anything may be missing until the tile updates of a round in which nothing is. One value,
`FramePlan::may_lack_objects`, collects the causes, and the end of all of them makes those tile updates urgent. The audit can then be exact: a frame without the flag has
every object that was in range at its own log positions, whatever the faults and the round trips are, and each shown link has both directions and one log position.

| Option for cells that are not answered yet | Verdict |
|---|---|
| Hold every frame until they are | Not built. Each teleport's result would wait for a round trip and a slot, and a player who teleports in each step would get no frame. |
| Only the flag | Not built. Clients of 0.5.0 ignore it, and would walk through an empty area for as long as a link fails in one direction. |
| The flag, and a pause while the character's shard sends steps but answers nothing (chosen) | It needs no new timeout, and never pauses for a shard that is down. |

Withholding a divided group for every view alike was considered and not built. A stalled shard's outdated copy of one member, however distant, would then freeze a group in
a healthy district. So a view still withholds a group only if it could show both copies, and all three layers use that one decision.

The new check first failed for two reasons of its own. An outage of the log makes three steps span a second, so it now counts an outage as one step. And requests can stall while
a feed is current, so it requires the end of the flag only in a client's last frame. It then found [three causes of late entries](bugs/late-entries.md).

## Range

A client gets no element beyond the exit radius of its viewpoint. The snapshots stay shared, and each view has a bit mask per tile.

| Option | Verdict |
|---|---|
| Tiles that are also divided by height, or smaller | Not built. Each only reduces the leak. |
| A private snapshot without the distant members | Not built. It copies every member of most tiles for each view. |
| A mask, and shared bytes only while it is empty (chosen) | A crowd inside the radius needs one comparison with its snapshot's bounds. A crowd on the edge is encoded for each viewer. |

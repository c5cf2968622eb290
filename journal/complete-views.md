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

Of 360 runs with random faults at round trips of 60 to 200 ms, none had a wrong view. Three (seeds 115, 199 and 314) had an event gap that the check of events could not explain; [later sweeps had none](suspected-bugs.md).
Two runs of earlier commits ended with a [late private state](bugs/late-private-state.md).

## Range

A client gets no element beyond the exit radius of its viewpoint. The snapshots stay shared, and each view has a bit mask per tile.

| Option | Verdict |
|---|---|
| Tiles that are also divided by height, or smaller | Not built. Each only reduces the leak. |
| A private snapshot without the distant members | Not built. It copies every member of most tiles for each view. |
| A mask, and shared bytes only while it is empty (chosen) | A crowd inside the radius needs one comparison with its snapshot's bounds. A crowd on the edge is encoded for each viewer. |

The servers before and after these and other fixes ran alternately, three times each, on two CPUs of a busy machine. The load had 200 players in a plaza and 100 elsewhere, among 15,000 objects.

| Measure | Before | After |
|---|---|---|
| The gateway's CPU time per player-second, µs | 841 to 930 | 935 to 1,052 |
| The median round, ms | 3.9 to 4.7 | 4.9 to 5.8 |
| Mean downlink, kB/s | 19.4 | 15.0 |

## Missed updates with spare CPU time

An independent model tester had reported four loads with a completeness below 0.999. The loads were not kept, so `scenarios/views/` has new ones, for four CPUs of a busy machine. A temporary
trace printed each miss.

| Load | Reported | Measured | Cause |
|---|---|---|---|
| One process at a time is limited in CPU | 0.9986 | 1, in one run with 120 players | Not reproduced |
| Players teleport between crowds | 0.985 with 2,000 | 1 with 400, with 900, and with 400 on three threads per gateway (2,798 moves) | Not reproduced at these sizes |
| A packed venue | 0.971 | 0.9917, and 1 after the fix | [The near set's margin](bugs/packed-crowd-exhausted-downlink.md) |
| An overloaded group and slow readers | 0.9982 | 0.9991 to 0.9998 for the fast links, in five runs | See below |

In the last load, the sampled misses were objects that took five or more steps in four slots, when they left a dilated partition or when it recovered. The gateway's interval is in slots, so each had
its update after 200 ms, but the checker counts steps. The first guess was that a late step and the next one shared a round, and so lost their turn. A selection of late rows by the slot of
their base was built for that, changed nothing (0.9995), and was removed.

Three older reports have a directed test that does not reproduce them:

| Report | Test |
|---|---|
| Killing a gateway every 6 s cost other players 0.4% of their updates | `UpdateRateTest.RepeatedLossOfAnotherGatewayCostsNoStep`; the original run lacked CPU time. |
| 48 objects were missing from lagging bots' views | `UpdateRateTest.ObjectEntersTheViewOfALaggingClientInTime`; [late entries](bugs/late-entries.md) under congestion would explain them. |
| Two `UNKNOWN_TARGET` refusals preceded their target's logout | `LoginFailuresTest.RefusalOfAGiftAcrossABorderFollowsTheLogoutOfItsTarget`, with a skewed clock |

A gateway does start a thread while the shard of its `--replicas` is down, 3 s later than otherwise (`UpdateRateTest.ThreadStartsWhileTheConfiguredShardIsDown`). Its threads are still
balanced by count. A balance by cost was not attempted: it is a further control loop, and each of its moves costs a first frame.

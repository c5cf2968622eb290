# Repeated and missing view updates

## Problem

At a1581e9, one of 14,400 simulator seeds sent a client the same tick twice. Objects left views in
`district_border` and `district_corner`, and three scenarios missed the view completeness of 0.999.

A temporary line in the checker printed each miss with the client's receipts of that object. All runs
below were on a busy shared machine, at a load average of 70 to 150, so they are hints.

## A repeated tick

The feed sends a followed root's pose with each batch that has the root's partition and tick. An early
step or a handoff makes two such batches. The mirror had stopped comparing ticks, since the log refuses
a *row* that doesn't raise one. It now reports no step for a pose with the stored tick. My first
suspects, the feed's replay and an upsert with a sent tick, were wrong.

## Steps of a late partition

A step that would overwrite an unsent one starts a round. 820306f limited that to one round per slot,
for the backlog after an outage, and so also dropped steps of any partition that was one slot late.

| Completeness | `overload` for 20 s, seeds 15, 17 and 18 | `district_faults` |
|---|---|---|
| e9a0c7a, no limit | 1, 1, 1 | 0.99990, 0.99993 |
| Always limited | 0.9951, 0.99999, 1 | 0.9968 |
| Limited if a new slot follows the previous round at once | 1, 1, 1 | 0.9986 |
| **The same, unless a round per partition fits in half a slot** | Not run | 0.99976 |

## A gateway's shutdown

Most misses of `rolling_upgrade` followed the gateways' restarts, which the checker doesn't excuse. All
clients switched at once, and got no frame for about 300 ms. A gateway now closes at least 32 sessions
after each round, and the rest after 1 s. In one run of 19 s each, the misses in the 2 s after the two
restarts fell from 79,352 to 1,569. The second run had 28,243 more, 5 to 7 s after the first restart;
they may come from the machine or from clients that return to the new gateway. Two more pairs, run side
by side, were dominated by the machine's stalls, and one run collapsed with a generator lag of 857 ms.
No run reached 0.999 there.

## Objects in transit at a gateway switch

Reading the code gave four ways in which a first frame omits an object that is crossing a border. The
scenarios' violations were not reproduced, so their cause is inferred. `SwitchInTransitTest`
reproduced the third way, and the fourth for a root that is not yet imported.

| Cause | State |
|---|---|
| A departure had the time of the previous poll, and so counted as no later than the session's confirmation. | Fixed |
| The view started before a linked shard outside it was confirmed. | It waits up to 100 ms |
| The crossing began before the confirmation and takes over 100 ms, as in overload. | Fixed if the cell was subscribed before the seal |
| The gateway subscribes to the cell during the crossing, so neither shard's snapshot has the object. | Open |

A sealed copy may be shown only if the client can't have seen a later one, that is, if the import had
not happened at the session's start. An import keeps the pose, so the destination's feed reports it
if the cell's topic was in effect there before the seal, with no reset since. The source's confirmed
time at the departure is a lower bound of the seal's time. The gateway now compares these times for
each stored member of the group, and shows the copy however long the crossing takes.

| Option for the open case | Why it was not built |
|---|---|
| A snapshot includes the sealed roots of the outbox | An unreleased root may be imported already, so the copy may break P7. It also misses a source's snapshot after the release with a destination's snapshot before the import. |
| The same, shown once the destination's `LocateReply` lacks the root | A deletion removes the tombstone, so that reply is the same for a root that was imported and deleted. It would need the group's sequence, which is a protocol change. |
| A longer wait for the first frame | The gateway doesn't know of the object, so every switch would wait. |
| The client keeps omitted objects briefly after a switch | It covers every case and can't break P7, but changes the client libraries and delays true removals. |

Left open then, and [fixed later](crossing-object-at-gateway-switch.md): a subscription or a feed reset during the crossing or
about 0.1 s before it (40 ms between checks of new cells, plus 40 ms between probes and their round
trip), and a linked shard that is not confirmed within 100 ms of the switch.

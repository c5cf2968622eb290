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
scenarios' violations were not reproduced, so their cause is inferred.

| Cause | State |
|---|---|
| A departure had the time of the previous poll, and so counted as no later than the session's confirmation. | Fixed |
| The view started before a linked shard outside it was confirmed. | It waits up to 100 ms |
| The crossing began before the confirmation and takes over 100 ms, as in overload. | Open |
| The gateway subscribes to the cell during the crossing, so neither shard's snapshot has the object. | Open |

The gateway can't show these copies, because the client may have seen a later one. The open cases
need a client that keeps such an object for a short time after a switch. That was not built.

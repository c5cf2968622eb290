# `apply` has a completion point

## The problem

`apply` returned when the logs had the definition. Three reproductions showed what was still missing then: a new login got a
[hidden value](bugs/hidden-field-sent-after-apply.md), a [trade offer](bugs/trade-offer-keeps-hidden-field.md) kept one, and `on_create`
[missed a placement](bugs/on-create-precedes-placement.md) of a later record. The tests slept for 1.5 s after each `apply`, because no
interface reported the end of a load.

The invariant is now that an edit holds everywhere when `apply` succeeds, and that its `on_create` handlers run after its last record.

## Detecting completion

| Option | Verdict |
|---|---|
| Each node reports a version once its update queue is empty | An outdated object can move from a node that has not reported to one that has, or wait in an outbox. This is the planted bug `apply_waits_one_round`. |
| The leader scans its objects | Not built. It would parse three sections of every object on the thread that commits the steps. |
| A node updates each group before its handoff | Not built. A seal must share a batch with its teleport, and migrations have no bound on their size. |
| Rounds, with a count of outdated departures | Chosen |

The reply to a heartbeat names the log index up to which the node has its grants. The node reports that index and its version when it has
no edit work and its changes are saved. It also counts the objects that left it outdated. `EditBarrier` repeats rounds until
those counts and the set of sessions are stable, and between two rounds it waits for the imports of the groups sealed so far. Nothing is logged,
and no timeout decides the result.

A lent root counts as edit work until its loan returns; without that (`apply_ignores_loans`), its saved copy shows a hidden value. A dormant object
does not count, because its login updates it first.

## `on_create`

An earlier deferral [overwrote confirmed actions](bugs/late-on-create-overwrites-action.md). The first plan was to lock such a root like a lent
one until the last record. By reading, that only postpones the loss: the waiting actions run at the unlock, and `on_create` a step later. So
`CreationGate` holds a root until its `on_create` has committed. Other gated roots may still use it, or two handlers that read
each other would deadlock. A draft allowed any loan once the handler had started. Every `find_nearby` waits, so a distant action would then have
overtaken it; requests now say whether they are for an `on_create`.

Shard 0 creates every placement, and passes on 500 per step. A handler in a distant district could therefore miss a neighbour even in an edit of one
record. A final record after the transfers was rejected, because one stopped district would then block `on_create` in all. Instead a gated root's
search also reads shard 0, and waits for a probe that follows the definition.

The order of placements by handler and distance is deleted.

## Trade offers

Offers save no type revision. The update removes the fields that are no longer public from the offer's copy, and invalidates its digest.
That needs no format change, and covers offers that an earlier release saved.

## Tests

`EditCompletionTest` applies edits with records of at most 300 bytes plus one placement, during loans, offers, logouts, slow loads, crashes and
cut links. 100 seeds passed on 1 shard, 300 on 2 and 150 on 4. With link cuts of at most 1.5 s, 60 seeds on 4 shards missed
`apply_ignores_loans`; a cut of a lender for 4 s at the start of an edit finds it. That cut also exposed a mistake of the test, which read the
unreleased copy of an imported group.

## An independent attempt to break it

A model that had written none of the code tested the real programs, and found three faults. Their scripts are in `tests/reproductions/fixed/`.

| Script | Cause | Fix |
|---|---|---|
| `added_on_create_overwrites_dormant_object.js` | An adoption gated only placements, so a woken character or account took an action before its `on_create`. | Every adopted root that awaits `on_create` is gated. |
| `on_create_overwrites_other_on_create.js` | Any gated root could use any other. Two placements registered in an account, whose `on_create` then reset the count to 0. | A root opens to the others only once its own handler has waited for an object. Every cycle consists of such roots. |
| `cut_off_gateway_sends_hidden_field.js` | The barrier knows no gateways, and a stalled copy kept the value. | The gateway filters public states by its latest definition. A first version resent the record, but ticks must rise during a stay in a view, so an object whose filter is lifted enters anew. |

These cases held: a district whose only node was killed or drained (`apply` fails and names it); an offline character's fields, items and
offer, at its login and when a distant handler takes an item; a new player's actions during an interrupted edit; and 40 handlers that write
to four of their objects on 4 shards, while two nodes and a leader are killed. With a script that creates objects across two districts in
every step, and 25 new accounts per second, `apply` took 0.48 to 0.82 s after the fixes, and 0.35 to 0.48 s before (5 edits each, on a busy machine).

## Objects that a script creates

The gate held no root that its partition had created. `CreationGateTest` lost an increment to `on_create` from an action in the same step, from a
timer in the same slice, and from an action on another node. The writer now gates a root when its creation commits, because the partition
refreshes changed roots only after a slice. Such a root is no edit work, or a script that creates objects in every step would block `apply`.

The first version still failed two tests. The waiting handler asked the leader for the root, and the leader, which had not yet received the creation,
answered `STATUS_MISSING`. The partition now sends no such request while it gates the root. A draft also held the request until a departure was saved.
No test needed that, because `TargetResolver` defers a query behind the records that it has received.

## Cycles of waits

A root opened to all other `on_create` handlers once its own had waited, so `OnCreateWaitsForAnOnCreateThatWaits` lost an increment without any cycle.

| Option | Result |
|---|---|
| Open a root after a timeout | Rejected. It delays every cycle, and still loses the write during an outage. |
| Each request carries every root that waits for it | Rejected. A chain of n roots sends n²/2 ids every 10 ms, and every root of a cycle opens. |
| A root passes on only the ids of a higher rank than its own | Chosen. One root opens per cycle, and only to its predecessor. |

Waiting handlers now also leave a gated root in its partition. They would otherwise pull it back and forth, and each handoff restarts its handler.

A ring of 400 placements on four shards took about 50 s. The guess was that each link costs several loans, but those took 7 ms. The rest were waits of 1 s:
a handler kept one neighbour while it waited for another that needed it, until its pin expired. The pin of an edit's `on_create` now lasts 40 ms at first, and doubles at each
expiry. The ring then took 12 and 13 s. The requester can't give up its parties at once, because it does not learn that its target is gated.

## Costs and limits

- `apply` fails while a district with objects has no node. `--no-wait` gives the former behaviour.
- After an interrupted edit of several records, objects and new characters that await `on_create` are unavailable until the next `apply`.
- A script's object that is created after the last record, but before completion, does not search shard 0. Its `find_nearby` can miss a
  placement that is still on its way from shard 0.

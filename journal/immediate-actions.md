# When an action runs, and how its parties meet

## Problem

A two-sided action needs both parties in one partition. The tick wait alone has a p99 of 49.5 ms,
and the goal for a cross-owner trade is 65 ms, so the meeting may not cost a second tick.

## Options

Only the chosen design was built; the others were reasoned about.

| Option | Consequence |
|---|---|
| Queue actions, and resolve them inside the step | A missing party is found at the slot boundary, so the action waits for the next one: up to 100 ms. |
| Request the party on arrival, pin both groups, and run the action in the step | No extra tick, but a pin lasts up to 50 ms. Every other action that needs a pinned character waits for the boundary and then misses it. A crowd with skewed targets makes that common. |
| **Run the action on arrival, and save it with the next step** | A group is needed only for the microseconds of the rule. A handoff first sends the collected transactions as `BATCH_ACTIONS`. |

With the third option there is no pin. What remains is an order of precedence: a `HandoffOrder` is
deferred while a member of the group has an older request of its own, for at most 2 slots.

Its cost is that each `BATCH_ACTIONS` uses a tick number, so ticks run ahead of slots and never
return. The flush is therefore skipped unless the leaving group has unsent changes.

## Measurements

One run of `scenarios/smoke.toml`, on a 32-core machine shared with other builds (load average 50),
with 541 transactions of which 37 crossed owners. The sender's p99 was 57.8 ms for moves and 58.6 ms
for transactions; the slowest class, `buy`, had 70.5 ms over 35 samples. That is too few samples for
a figure per class, but no input took longer than that. `CrossOwnerPurchaseIsSavedByTheNextStep`
checks the same on the simulated clock.

## Defects of the first design, found by review before it ran

- **Ids out of order.** The log wants a session's new ids in ascending order. Two partitions of one
  node allocate on arrival but send at their own steps, so the later id could be sent first, and the
  log would close the session. Now a partition that allocates an id first flushes the other one.
- **A false `OUT_OF_RANGE`.** The leader measures saved positions. After a teleport that is not saved
  yet, it would refuse the actor's next action. For 9 steps after a teleport (one more than can be
  unsaved), requests carry no distance and the owner decides.
- **A livelock with three parties.** `attach_object` names two objects. If the actor always asks,
  it follows the first object, then the second, and loses the first. Now the local group with the
  preferred anchor asks, so every move leads toward the same group.
- **A lost returned message.** A refused message comes back under the same id. Remembering only the
  id until its consumption is saved would drop it when sender and target share a node.

## Privileged actions

A teleport or deletion of a foreign object could be a message, which moves nobody. The result would
then be saved before the effect, and could not report a refusal by the target's owner. They use
colocation like any other action, at the price of one handoff each.

A group that was pulled outside its area stays for 10 slots, so that an answering action finds it.
The first version counted steps, which at the 11% floor would slow a visitor for 4.5 s.

[overdue-actions.md](overdue-actions.md) continues with the actions whose handoff misses the step.

# Returning goods

## Problem

Return took its arguments from one history row: the stack that the row named, and a quantity.

- A victim stored 3 pizzas and a thief took 1. The take was not in the victim's history, so staff used
  the row of the store, which took from the victim's own stash.
- A merge deletes the emptied stack, so the row named an object that was gone.
- Nothing tied a return to its row. A second click took the other player's own units.
- Quantity 0 meant the whole stack.

## Which units are the stolen ones

| Option | Result |
|---|---|
| Ids or lots in the stacks | Exact, but stacks merge only if their state is equal, and every transfer would grow the log |
| Always take from the first receiver | Takes the thief's own goods after a sale, and fails for a unique item |
| The holder's own units leave first ("lowest intermediate balance") | The first design, dropped on paper. A thief steals one unit each from A and B, and gives one each to C and D. Both traces call the first gift the thief's own, so both lead to D, who loses two units for one. A correction for overlapping chains (A to B to C) did not cover this case. |
| **A stack is a queue** | One order for all traces, so it equals giving the units ids. It needs one more column, the destination's size before a merge. |

The cost of the queue: a thief who steals 1, buys 4 and gives 1 away has given away the stolen one. The
dialog names the receiver, and staff can take from the thief by item instead.

A return must take its own units, not the front of the queue. Their indexes are not stored, because the
stack can change between the plan and the command. A trace that meets another return traces that one up
to the same entry. `unit_tracer_test.cpp` compares 600 random steps with a model that has unit ids.

## Once per transfer

| Option | Result |
|---|---|
| A table in the console's database | It is copied after a backup's cut, so it needs its own rollback, and traces could not see it |
| A list in the world | Grows without bound, in a 16 KiB section |
| **The command carries the entry's id, and the history marks its transfers** | Derived from the log, so it is right at every cut |

The history lacks a pending return, so the plan also reads the pending operations, before the trace and
under a mutex. That exposed a case in restore: an operation could be `OK` in the copied database while
its message was still in flight at the cut. Restore now makes it pending again. A gap after the transfer
could hide a return, so it refuses.

One request takes from one stack. Several commands under one idempotency key would have needed a partial
result; the page sends one request per stack instead.

## Victims

Stashes have no owner, and key holders change. The history keeps a ledger of who stored which units. The
queue order would be wrong here: a player who takes back its own deposit from a shared stack would rob
the earlier depositor. So the taker's own units go first.

The migration replays the old item entries through the same ledger. Its first version filled the column
and forgot the index rows, which the test on the 0.2.0 fixture found.

## Left

A bag returns with its present contents. Leaving behind what was put in later needs a new field of the
command; the dialog lists the contents instead.

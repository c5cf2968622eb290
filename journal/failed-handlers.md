# Failed handlers

## A rejected batch on every node

`pcall(nimbara.transfer_item, ...)` into a full container closed 394 sessions in 45 s. The editor moves
an item and then checks the limit. `pcall` rolled back only if the transaction's operation count had
changed, and a refused operation is not counted. Always rolling back in `pcall` would have fixed this
caller alone, so `Transaction` now undoes a refused operation itself.

The second fault was that one bad handler could close every session. Its cause, the timer, is saved,
so each next owner ran it.

| Quarantine kept by | Objection |
|---|---|
| Each node | Every node loses a session first, and again after its restart. |
| The state machine | A rejected record would change more than its session, and the checkers must replay that. |
| **The leader** | One more rejection after each leader change. |

It names a handler, not an object, because a thousand bags would otherwise cost a thousand sessions.
If the rejected operation is not in a handler, the batch's handlers are only suspected, and one is
quarantined if the next such batch has it too. One unrelated rejection thus disables nothing.

## A typo in a timer

The timer was removed in the transaction of its error, so the product of a paid craft never came. A
repeating timer instead saved a stack trace at each step: 15 GiB an hour for 1,000 props.

| Option | Objection |
|---|---|
| Hold the timer until a reload | One error that depends on the data stops a payday until somebody edits a file. |
| Retry with a backoff only | The corrected script waits for up to the longest backoff. |
| **Both** | Chosen. |

The backoff does not bound the events: a timer that another one sets anew at each step never
accumulates failures. So each handler also has a rate limit on its error events. In simulated time,
101 failing timers at 20 Hz save 11 events in 10 s, where one per run would be 20,200.

For logins and zones, holding the queue behind the failed trigger keeps the order, but one bad zone
would stop all of a character's handlers. A failed call is set aside with its arguments instead. The
opposite event replaces it, so that a reload never runs `on_login` for an offline character.

A refusal for a limit counts as a failure, since a full inventory loses the product as well. Other
refusals don't: rent that was refused for too little money must not be charged at the next reload.

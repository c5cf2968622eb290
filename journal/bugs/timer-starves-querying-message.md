# A timer kept its object's messages from ever completing

**Found by** an independent model tester of scripts. A payment whose `on_message` paged through an index stayed pending while
its receiver had a faster timer. So did any message to an object whose wall timer queried for longer than its interval.

**Cause.** The timer ran in the message's job and erased it, with its pages. The wall timer computed its next repetition
from the time of its first run, so it was due again at once.

**Fix.** One job per call, and the next repetition follows the present time ([design](../waiting-handlers.md)).

**Tests.** `HandlerConsistencyTest`, `fixed/handlers/timer_starves_querying_message` and
`querying_wall_timer_starves_messages`.

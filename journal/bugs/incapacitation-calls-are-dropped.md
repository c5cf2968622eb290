# Calls of on_incapacitation were dropped

**Found by** an independent model tester of the game rules. Of 8 confirmed incapacitations, the handler ran for 4,
behind a failing handler and also in a burst without any fault.

**Cause.** An object kept four such calls, and silently dropped further ones.

**Fix.** As for key claims, the cause waits instead: an object keeps 16 calls, and a transaction that would add another
is refused as a whole. The state section has 64 KiB, so some limit is necessary. Counting further calls in the newest one
was rejected, because the handler would get another hit's attacker.

`on_movement_violation` keeps its limit of four. It is promised at most once per second, a refused report has no
transaction to refuse, and each violation is saved as an event.

**Tests.** `incapacitation_calls_are_dropped.js` and `incapacitations_beyond_limit_are_dropped.js` in
`tests/system/reproductions/fixed/handlers/`.

**Cost.** An object whose handler has failed 16 times can't be incapacitated until the script is corrected.

# A teleport to a borrowed character's lent position was lost

**Found by** an independent model tester of the core. A prisoner walked 10 m while its loan was on the way. A later
teleport to its cell got `ok`, and had no effect.

**Cause.** The restore of a loan finds the borrower's changes by comparing with the lent state. An assignment of the lent
value looks like no change, so the lender's newer position stayed. `set_route` had the same fault, as the tester had
suspected.

**Fix.** A transaction records its teleports and routes. If one ends with the lent value, it depends on the lent poses,
and runs again with a stopped loan, whose lent state is the present one. A marker in the loan was rejected: it changes a
stored format, and the stopped loan exists already.

**Tests.** `borrowed_teleport_is_lost.js` and `borrowed_route_is_lost.js` in `tests/system/reproductions/fixed/districts/`.
The second one passed without the fix while one player sent both actions, probably because the loan returned between them.

**Cost.** Such a transaction needs a second loan.

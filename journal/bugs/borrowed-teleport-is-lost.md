# A teleport to a borrowed character's lent position was lost

**Found by** an independent model tester of the core. A prisoner walked 10 m while its loan was on the way. A later
teleport to its cell got `ok`, and had no effect.

**Cause.** The restore of a loan finds the borrower's changes by comparing with the lent state. An assignment of the lent
value looks like no change, so the lender's newer position stayed. `set_route` had the same fault, as the tester had
suspected.

**Fix.** A transaction records its teleports and routes. A teleport to the lent location raises a count in the borrowed
copy, which the restore compares too. If a script has read the pose, the destination may derive from it, so the
transaction runs again with a stopped loan, whose lent state is the present one. So does one that assigns the lent route.

**Failed attempt.** The stopped loan for every such teleport needed no new field. But a backlog of teleports between four
venues then took 71 ms each instead of under 40, and three tests of backlogs failed.

**Regression.** An independent model tester of this fix found that a rollback kept the record of a teleport. A handler that
teleported a borrowed player and then refused moved it back to the lent position. A rollback now removes the record
(`refused_teleport_moves_borrowed_player.js`). The counts of 300 members with 7.5 kB each also exceeded the limit of a
transaction, so a group with over 256 KiB of server state takes the stopped loan (`large_group_teleport_exceeds_limit.js`).

**Tests.** `borrowed_teleport_is_lost.js` and `borrowed_route_is_lost.js` in `tests/system/reproductions/fixed/districts/`.
The second one passed without the fix while one player sent both actions, probably because the loan returned between them.

**Cost.** A script that only turns a borrowed object, or repeats its route, needs a second loan.

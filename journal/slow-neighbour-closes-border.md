# A slow link of one node closed a border

**Found by** an independent model tester of the fixes to views, as a regression of [the stale door's fix](stale-border-door.md).

**Cause.** With a round trip above 500 ms a neighbour's copies were always too old to read, but the node reported
only a neighbour that sent nothing.

**Fix.** It also reports one whose copies have been too old for 1 s, so a healthy node takes over.

**Still open.** If all nodes are slow, the border stays closed. A bound that grows with the round trip would let
players pass doors that closed as long ago.

**Test.** `tests/reproductions/fixed/slow_neighbour_closes_border.js`.

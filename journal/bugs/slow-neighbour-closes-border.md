# A slow link of one node closed a border

**Found by** an independent model tester of the fixes to views, as a regression of [the stale door's fix](stale-border-door.md).

**Cause.** With a round trip above 500 ms a neighbour's copies were always too old to read, but the node reported
only a neighbour that sent nothing.

**Fix.** It also reports one whose copies have been too old for 1 s, so a healthy node takes over.

**All nodes slow.** The border then stayed closed, unlike in 0.3.0. A node that still has its areas 2 s after its link
became slow now reads copies up to 2 s old, as long as answers keep arriving. No node can know a door's state sooner than its
link delivers it. One probe per step was only reasoned about: it is no more recent, and the 16 m before the handoff would
take 40 round trips. The cost is that a door may block up to 2 s late on such a link. A slower link still closes the border.

**Test.** `tests/system/reproductions/fixed/nodes/slow_neighbour_closes_border.js` and `slow_nodes_close_border.js`.

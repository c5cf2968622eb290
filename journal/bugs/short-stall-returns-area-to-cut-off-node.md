# A short stall returned an area to a cut-off node

- **Found by** an independent model tester of the latest fixes, as a regression of [the formerly slow node's fix](formerly-slow-node-cannot-take-over.md).
- **Symptom.** Five stalls of 1.2 s on the connected node's link caused 10 map changes, and searches waited 2 s instead of 1 s.
- **Cause.** One report removed that node's capacity from the count, so the isolated node became a receiver again.
- **Fix.** A recent report only postpones the departure of an isolated node that still owns an area.
- **Tests.** `fixed/nodes/short_stall_returns_area_to_cut_off_node.js`, `GetsNoAreaBackAfterShortReportsOfTheOtherNode`.
- **Cost.** None.

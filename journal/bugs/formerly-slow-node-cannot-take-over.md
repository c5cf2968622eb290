# A formerly slow node could not take over

- **Found by** an independent model tester of the district fixes, as a regression of [the varying round trip's fix](slow-links-move-areas.md).
- **Symptom.** A crossing took 11.5 s instead of 1.9 s after the owner was cut off from the neighbour.
- **Cause.** The other node reported its recovered link like a cut for 30 s.
- **Fix.** A node reports only its link's present state. The coordinator counts only the capacity of nodes without a report in the last 1 s,
  so equal nodes whose reports start and end at slightly different times exchange no areas.
- **Tests.** `fixed/nodes/formerly_slow_node_cannot_take_over.js`, `KeepsItsAreasIfTheOtherNodeReportsTheSameSlightlyLater`.
- **Cost.** Nodes that are slow in turn, for over 2 s each, exchange areas each time.

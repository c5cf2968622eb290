# A varying round trip moved areas in every cycle

- **Found by** an independent model tester of the fixes to views, as a regression of [the slow link's fix](slow-neighbour-closes-border.md).
- **Symptom.** With round trips that alternated between 300 and 560 ms on both nodes, areas moved 8 times in 8 cycles.
- **Cause.** One timely answer ended a node's report, and a node without areas then closed its link and appeared healthy.
- **Fix.** A link counts as slow, and stays open, until 30 s after its last late answer. Only arriving answers count, so an
  outage of the neighbour starts no such period. A backoff in the coordinator would also have delayed the answer to a cut.
- **Test.** `fixed/nodes/slow_links_move_areas_repeatedly.js`.
- **Revised.** The node also reported the link for those 30 s, which [prevented a takeover](formerly-slow-node-cannot-take-over.md).

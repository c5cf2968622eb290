# Replaced nodes stayed failed after a power loss

- **Found by** an independent model tester of the console.
- **Symptom.** Every process restarted, the nodes with new default names, and `status` reported each former node.
- **Cause.** A replacement counted only if its session opened after the takeover. After a power loss it opens before.
- **Fix.** A takeover says how long the leader has not heard the node. A node that has started since then, and has
  replaced no other, is its replacement.
- **Rejected.** A fixed interval before the takeover would count a city's own first nodes as replacements of one that
  fails early. The peak count of nodes is wrong too, because old and new sessions overlap.
- **Tests.** `replaced_nodes_stay_failed.js`, `FailedNodesTest`.
- **Cost.** If the leader changes again between the new session and the takeover, or the pool puts the replacement into
  a shard that has started earlier, the failure stays listed until it is dismissed.

## Two faults of that fix

An independent model tester found both. A process that took the row of a node that was retired long ago could replace no
other, so a power loss left one false failure; it now still can. After an upgrade the running nodes were unknown, so one that
returned counted as the replacement of another; they are now taken from the open sessions. The tests are
`RetiredNodeTakesNoReplacementFromAFailedOne` and `NodeThatReturnsAfterAnUpgradeReplacesNoOther`. On overloaded CPUs, the tester's
script for the first failed in 1 of about 20 runs, with both former nodes listed. That fits the cost above, but was not traced.

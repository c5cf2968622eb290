# Replaced nodes stayed failed after a power loss

- **Found by** an independent model tester of the console.
- **Symptom.** Every process restarted, the nodes with new default names, and `status` reported each former node.
- **Cause.** A replacement counted only if its session opened after the takeover. After a power loss it opens before.
- **Fix.** A takeover says how long the leader has not heard the node. A node that has started since then, and has
  replaced no other, is its replacement.
- **Rejected.** A fixed interval before the takeover would count a city's own first nodes as replacements of one that
  fails early. The peak count of nodes is wrong too, because old and new sessions overlap.
- **Tests.** `replaced_nodes_stay_failed.js`, `FailedNodesTest`.

## Two faults of that fix

An independent model tester found both. A process that took the row of a node that was retired long ago could replace no
other, so a power loss left one false failure; it now still can. After an upgrade the running nodes were unknown, so one that
returned counted as the replacement of another; they are now taken from the open sessions. The tests are
`RetiredNodeTakesNoReplacementFromAFailedOne` and `NodeThatReturnsAfterAnUpgradeReplacesNoOther`.

## A second leader change

- **Symptom.** On overloaded CPUs, `retired_node_causes_false_failure.js` failed in 1 of about 20 runs, and was deleted without a trace.
- **Cause.** It failed again in 1 of 72 runs, 12 at a time on 3 CPUs. In that run's log, the leader of term 3 opened both new sessions. The
  leader of term 4 followed 0.83 s later, and took the former ones over. A leader that had never heard a node dated its silence from its own
  start, which followed the replacements.
- **Fix.** The silence of such a node dates from its last record, since a node with a partition writes one in every step. That also counts
  a replacement in a shard that has recovered sooner. The script is restored.
- **Rejected, by reasoning.** Going back over short terms: it needs a limit for "short", and would count a planned restart just before
  a host's failure.
- **Tests.** `replaced_nodes_stay_failed.js --leader-change` failed 3 of 3 runs without the fix.
  `NodeThatStartsAfterTheLastRecordReplacesAcrossLeaderChanges` and `NodeThatStartsWhileAnotherIsIdleDoesNotReplaceIt`.
- **Two restarts in a row** still left three nodes listed, as an independent model tester showed. The history saves a checkpoint after each
  leader change, and so had forgotten those last records. It now estimates them from the checkpoint (`second_restart_leaves_nodes_failed.js`).
- **Remaining.** The log can't date the failure of a node without a partition. The leader's start then still counts.

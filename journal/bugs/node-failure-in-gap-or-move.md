# The console missed a node's failure in a gap, or during a change of shard

- **Found by** reading the code; it was a documented limit.
- **Symptom.** No problem was listed.
- **Cause.** Failures came only from takeover records, which a gap lacks. A node that changes its shard is drained
  first, like one that exits.
- **Fix.** After a gap the history compares its known nodes with the shard's sessions, and lists those that are gone. A
  drain's takeover says whether the node changes its shard, and such a node is listed after 20 s without a session.
- **Tests.** `FailedNodesTest.ComparesTheNodesAcrossAGap` and `ListsANodeThatDoesNotReachItsNewShard`.
- **Cost.** The state does not say why a node has left, so one that was drained in a gap is listed too, and the problem
  says so. A node that both starts and fails within one gap is unknown.

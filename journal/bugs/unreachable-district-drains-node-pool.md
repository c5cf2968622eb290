# A district that no node reached took the pool's nodes

- **Found by** an independent model tester of the log.
- **Symptom.** The healthy district gave up a node each second, until it had one.
- **Cause.** The pool forgot a node that had not arrived within 1 s, and sent the next.
- **Fix.** A district without nodes gets at most two moved nodes in 20 s, and no new node while two are overdue. Those keep
  dialling, and may be placed there again, so the district serves as soon as its links return.
- **Rejected, by reasoning.** Stopping after two for good: only those two may be cut off.
- **Tests.** `NodePoolTest.LimitsTheNodesForADistrictThatNoneReaches` and `fixed/nodes/unreachable_district_drains_node_pool.js`.
- **Cost.** If both moved nodes fail or are cut off, and others are not, the third follows after 20 s instead of 2 s.

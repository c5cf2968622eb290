# A district that no node reached took the pool's nodes

- **Found by** an independent model tester of the log.
- **Symptom.** The healthy district gave up a node each second, until it had one.
- **Cause.** The pool forgot a node that had not arrived within 1 s, and sent the next.
- **Fix.** A district without nodes gets at most two moved nodes in 20 s, and no new node while two are overdue. Those keep
  dialling, and may be placed there again, so the district serves as soon as its links return.
- **Rejected, by reasoning.** Stopping after two for good: only those two may be cut off.
- **Tests.** `NodePoolTest.LimitsTheNodesForADistrictThatNoneReaches` and `fixed/nodes/unreachable_district_drains_node_pool.js`.
- **Cost.** If both moved nodes fail or are cut off, and others are not, the third follows after 20 s instead of 2 s.

## Regression: moves from a stopped shard

- **Found by** an independent model tester of the fix.
- **Symptom.** One failure stopped a shard and the nodes of another district. That district had no node for 11 to 21 s.
- **Cause.** The pool ordered two moves from the stopped shard, and counted them against their receiver.
- **Fix.** An overdue move counts only if its donor has since reported one node less. A silent donor gets no further order.
- **Failed attempt.** Any later report of the donor was taken as a confirmation. After a leader change at distant sites it is none, which the
  same tester showed with `fixed/nodes/donor_failover_starves_district.js`.
- **Tests.** `NodePoolTest.MovesFromAStoppedShard...` and `OrdersThatADonorHasMissed...`, `fixed/nodes/lost_moves_starve_healthy_district.js`.
- **Cost.** None. The lost move still takes 1 s.

# A recovery of two shards keeps a duplicate item

- **Found by** an independent model tester of the latest fixes, as a regression of [the fix of destroyed items](reconciliation-destroys-items.md). Release 0.3.0 fails too.
- **Symptom.** Both shards are recovered, and one loses the sending of a single item. Both keep it, and the sender can't log in.
- **Cause.** A shard lists no items during its own reconciliation, and the requester takes that listing as complete. From log times, the tester
  also inferred that a new leader can list items before it has applied `FenceLostRecords`.
- **Attempt 1, undone.** A reconciling shard answers no query of a higher shard, so that the reconciliations run in order. The script
  passed, but its mirror image, in which shard 0 loses the sending, still blocked the login (one run each).
- **Attempt 2, undone.** A reconciling shard lists its items. Both directions passed (one run each), but this removes the earlier fix's guard:
  a shard can list an item of a root that it then discards, and both copies go. That loss was inferred from the code, not reproduced.
- **Not tried.** A field in `ObjectListAnswer` that marks a listing as lacking items, and a third pass once both shards have discarded their roots.
- **Open.** The earlier fix stays, because a destroyed item is worse than a duplicate.
- **Test.** `open/joint_recovery_keeps_duplicate_item.js`.

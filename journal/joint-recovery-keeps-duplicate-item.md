# A recovery of two shards keeps a duplicate item

- **Found by** an independent model tester of the latest fixes, as a regression of [the fix of destroyed items](reconciliation-destroys-items.md). Release 0.3.0 fails too.
- **Symptom.** Both shards are recovered, and one loses the sending of a single item. Both keep it, and the sender can't log in.
- **Cause.** A shard lists no items during its own reconciliation, and the requester takes that listing as complete. From log times, the tester
  also inferred that a new leader can list items before it has applied `FenceLostRecords`.
- **Open.** No fix was attempted. The earlier fix stays, because a destroyed item is worse than a duplicate.
- **Test.** `open/joint_recovery_keeps_duplicate_item.js`.

# A size limit refused the record of a failed handler

- **Found by** an independent model tester of the limits.
- **Symptom.** In a full shard, a failed `on_message_return` with arguments above 1 KiB was lost, and such a timer blocked its object's
  other handlers. So did an item's failed `on_key_claim` in a full root.
- **Cause.** `GrowthGuard` counted the kept call or the failed timer as growth.
- **Fix.** Outside actions, it admits an update that grows only by those.
- **Tests.** `GrowthGuardTest.FullShardKeepsFailedCallsAndTimers`, `fixed/key_claims/full_root_claim_blocks_handlers.js`.
- **Cost.** A full shard or root can grow by each object's limit of kept calls.
- **Not covered.** A full shard still refuses the overflow account for calls beyond that limit.

# Missed migrations made `on_login` fail

- **Found by** an independent model tester of the fixes to scripts.
- **Symptom.** A player with 1,000 items missed 20 versions. `on_login` read the items and exceeded its
  limits.
- **Cause.** A handler is charged for the migrations of what it reads, which [now save each
  version](dormant-migration-differs.md). A login migrates for 50 ms and queues the rest.
- **Fix.** A handler that fails after it has migrated a queued object runs again once those objects have
  left the queue. Cheaper steps would only have raised the item count at which it fails.
- **Test.** `FieldEditTest.HandlerDoesNotFailOverQueuedMigrations`, which failed before.
- **Cost.** One discarded run. Items that are borrowed from another district before their migration are in
  no local queue, so a handler is still charged for them.

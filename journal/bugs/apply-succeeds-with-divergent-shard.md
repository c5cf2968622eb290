# `apply` succeeded although a shard kept another definition

- **Found by** a model that read `apply`; reproduced later, in 3 of 3 runs.
- **Symptom.** After a forced recovery of shard 0 and an election during `apply`, it exited with 0 while shard 1 ran
  the lost scripts.
- **Cause.** A stale proposal counted as proof that a concurrent apply would finish the work. But a proposal that is
  repeated after a lost reply is stale too.
- **Fix.** `apply` reads shard 0 again, and ends only when every shard has equalled its definition.
- **Test.** `tests/system/reproductions/fixed/apply_succeeds_with_divergent_shard.js`.
- **Cost.** Two more reads of the definition per raised version.

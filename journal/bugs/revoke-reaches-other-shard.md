# `revoke` reached the wrong shard

- **Found by** an independent model tester of the fixes to Raft.
- **Symptom.** An address in `cluster.toml` had passed from shard 1 to shard 0. `revoke` succeeded, and the
  revoked nodes stayed attached to shard 1.
- **Cause.** Without an expected shard, the first answer selects it.
- **Fix.** `revoke`, `drain`, `remove-replica` and the console's drain name the shard.
- **Test.** `fixed/operations/revoke_reaches_other_shard.js`, which failed before.
- **Cost.** None.

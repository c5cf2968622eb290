# A new log reader selected the wrong shard

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** An outdated address of shard 0 had passed to shard 1. `backup`, and a console with an empty history,
  exited.
- **Cause.** A new reader had no expected shard, so that it could report wrong addresses.
- **Fix.** It expects shard 0, and fails only if every address belongs to another shard.
- **Test.** `fixed/backup/backup_fails_on_reused_address.js`.
- **Cost.** With only wrong and unreachable addresses, it warns and waits for its timeout.

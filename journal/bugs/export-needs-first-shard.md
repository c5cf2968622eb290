# `export` accepted only the addresses of shard 0

- **Found by** an independent model tester of backups.
- **Symptom.** It exited with 1 for the `--replicas` of shard 1.
- **Cause.** It passed them to the backup unchanged.
- **Fix.** It discovers the shards first, like the other commands.
- **Test.** `fixed/backup/export_needs_first_shard_addresses.js`

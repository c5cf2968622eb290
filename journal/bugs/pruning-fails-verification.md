# Pruning made a concurrent verification fail

- **Found by** an independent model tester of the operator's tasks.
- **Symptom.** `verify-backup` and `restore` ended with "No such file or directory" for an intact backup.
- **Cause.** Both reopened the paths that they had listed.
- **Fix.** `read_intact_chains` lists the files again when one is removed or damaged.
- **Failed attempts.** A lock was rejected: a stuck restore would stop the pruning, and fill the volume.
- **Test.** `fixed/backup/pruning_fails_verification.js`.

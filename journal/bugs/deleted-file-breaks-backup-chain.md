# The backup continued a chain whose files were deleted

- **Found by** a model's test of the programs, with `rm backup/*.backup` beside a running backup.
- **Symptom.** `status` showed a fresh backup, but nothing could be restored until the next full file, up to a day later.
- **Cause.** The process read its directory only after a full file.
- **Fix.** After each increment it checks the newest chain's full file and 1,000 of its other files in rotation, and starts a full file if one is missing. It does not notice a changed file; `verify-backup` does.
- **Tests.** `BackupDirectoryTest.AChainEndsAfterTheDeletionOfAnyOfItsFiles` and `ContinuousBackupTest.default`.
- **Cost.** Up to 1,001 `stat` calls for each increment.

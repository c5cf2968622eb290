# A district's shard number was used as an unchecked index

- **Found by:** the fuzz target `checkpoint`.
- **Symptom:** A leader read out of bounds after loading a checkpoint whose second district had shard 12544. No writer produces such a checkpoint, and its checksum must be valid.
- **Cause:** Links find a shard's addresses by its number, but no check required district N to have shard N.
- **Fix:** `check_definition` requires that of every record and checkpoint, and that the own shard has a district.
- **Test:** `FuzzRegressionTest.RecoveryReportsAnInconsistentCheckpoint`.

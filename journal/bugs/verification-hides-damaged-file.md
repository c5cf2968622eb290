# `verify-backup` hid a truncated full file

**Found by.** An independent model tester of the restore fixes, by reading.

**Symptom.** It printed "The checksums are correct" although an intermediate full file was truncated.

**Cause.** The next increment continues the previous chain, which cleared that chain's error. An error
before the first intact full file was only a warning.

**Fix.** A chain keeps both kinds. `verify-backup` names them and fails; a restore still succeeds.

**Test.** `RestoredCutTest.VerificationNamesATruncatedFullFileThatNoRestoreNeeds`.

**Cost.** None.

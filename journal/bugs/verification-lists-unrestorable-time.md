# `verify-backup` listed a time that `restore` refused

**Found by.** An independent model tester of the log and backup fixes.

**Symptom.** With a truncated file and a changed bit in a later chain, it named only the former.

**Cause.** It threw at the first chain with an error.

**Fix.** `verify_chains` reads every file, and truncates each chain at its first damaged one before the times
are listed.

**Test.** `RestoredCutTest.VerificationNamesEachDamagedFileAndOmitsItsTimes`.

**Cost.** A damaged backup is read to its end.

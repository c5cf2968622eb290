# A corrected version applied only to live objects

- **Found by** an independent model tester of the fixes to scripts.
- **Symptom.** A migration failed until an edit corrected a field's type and another's default. After the
  next version, an offline player had the uncorrected default.
- **Cause.** Only the newest version fell back to its final settings.
- **Fix.** Every version does.
- **Test.** `DormantMigrationTest.CorrectionOfAVersionStillAppliesAfterTheNextOne`, which failed before.
- **Cost.** None. A version keeps only its first and its final settings, so a default that changes again
  after the correction still differs.

# An upgrade gave dormant objects a later default

- **Found by** an independent model tester of the fixes to scripts.
- **Symptom.** Under 0.3.0, a version added a field with the default 400, which an edit changed to 0. After
  the upgrade an offline player had 0, and an online one 400.
- **Cause.** Migrations took former defaults from a history that 0.3.0 didn't record.
- **Fix.** A field that is new in a version has its first default there, which every release since 0.3.0
  keeps.
- **Test.** `DormantMigrationTest.NewFieldGetsItsFirstDefaultWithoutFormerSettings`, which failed before.
- **Cost.** None.

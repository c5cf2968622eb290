# An erasure skipped records that awaited a migration

- **Found by** an independent model tester.
- **Symptom.** An erased user's text stayed after an edit that renamed the subject, and returned with the restore of such a
  record.
- **Cause.** The review after an edit or a start looked only at the saved field names.
- **Fix.** It also wakes each unmigrated object that refers to an erased character, in up to four passes. A restore can't run
  migrations, so such a record is readable until the console runs.
- **Test.** `fixed/erasure/later_personal_field_needs_migration.js`, `restore_returns_unmigrated_record.js`

# A restore returned a field that had become personal after the backup

- **Found by** an independent model tester of backups.
- **Symptom.** The value stayed although the present world files were applied again.
- **Cause.** The restore erased with the backup's definition, and nothing examined a completed erasure again.
- **Fix.** The console scans for the data of all erased characters at its start and after each edit, and repeats the
  erasure if it finds any. Until that edit, the restored field is not personal and has its value.
- **Test.** `fixed/erasure/restore_returns_later_personal_field.js`.
- **Cost.** One scan of the city at each start and edit, if any user is erased.

# An erasure missed a dormant record whose migration was pending

- **Found by** an independent model tester of backups.
- **Symptom.** `erase` succeeded, and the next read migrated the record with the user's text.
- **Cause.** The scan read the old data with the newest type, whose `personal_to` named a renamed field.
- **Fix.** The first pass also sends the command to each unmigrated object that has a personal field and any reference
  to the user. That migrates it. Later passes omit these objects, so a failing migration can't block every erasure; such
  an object keeps its data until the scan after a later edit finds it migrated.
- **Test.** `fixed/erasure/erasure_misses_unmigrated_record.js`.

# `next` skipped a key that a rollback restored

- **Found by** an independent model tester of the fixes to scripts.
- **Symptom.** A traversal of a table field omitted a key that a failed `pcall` had removed before it
  traversed the table itself.
- **Cause.** The sorted keys that `next` caches outlived the rollback.
- **Fix.** A rollback that restores a key discards them.
- **Test.** `TableFieldTest.NextVisitsAKeyThatARollbackRestored`, which failed before.
- **Cost.** One lookup per restored element.

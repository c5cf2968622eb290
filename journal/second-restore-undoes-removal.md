# A second restore undid logged removals

**Found by.** An independent model tester of the apply and restore fixes.

**Symptom.** Access came back that a restored city had granted and withdrawn during its backup, or had
withdrawn before another restore.

**Cause.** Only the first file's staff log was read, and only from its last `restore` entry.

**Fix.** The log is read up to the last file, from the first `restore` entry that the restored city lacks.

**Test.** `second_restore_undoes_removal.js` and `intermediate_restore_hides_removal.js` in
`tests/reproductions/fixed/`.

**Cost.** The restore reads the console's copy in each file of a later cluster's last chain.

**Limits.** Every `scope` entry counts as a withdrawal
(`tests/reproductions/open/second_restore_narrows_widened_scope.js`).

**Mistake.** Characters were first looked up in the first file's state, which lacks newer accounts.

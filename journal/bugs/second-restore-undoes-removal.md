# A second restore undid logged removals

**Found by.** An independent model tester of the apply and restore fixes.

**Symptom.** Access came back that a restored city had granted and withdrawn during its backup, or had
withdrawn before another restore.

**Cause.** Only the first file's staff log was read, and only from its last `restore` entry.

**Fix.** The log is read up to the last file, from the first `restore` entry that the restored city lacks.

**Test.** `second_restore_undoes_removal.js` and `intermediate_restore_hides_removal.js` in
`tests/system/reproductions/fixed/`.

**Cost.** The restore reads the console's copy in each file of a later cluster's last chain.

**Regression.** Every `scope` entry counted as a withdrawal of all that the new scope lacks, as a later tester
showed. Now only the names that the cluster's earlier scopes had are withdrawn. The tests are
`second_restore_narrows_widened_scope.js` and `RestoredAccessTest.LaterClusterWithdrawsOnlyTheNamesThatItHad`.

**Mistake.** Characters were first looked up in the first file's state, which lacks newer accounts.

# A restore omitted a history that the backup had

**Found by.** An independent model tester of the log and backup fixes.

**Symptom.** After damage to the history database, a restore had no history, although an earlier full file had
it. `--keep` then deleted that file, and a failed copy was not repeated before `--full-interval`.

**Cause.** A full file without the history counted like any other.

**Fix.** The restore starts from the nearest adjacent chain with the history. Pruning keeps the newest such
chain. A failed copy is retried with exponential backoff.

**Test.** `restore_omits_intact_history.js`, `pruning_deletes_last_history_copy.js` and
`failed_history_copy_not_retried.js` in `tests/system/reproductions/fixed/`.

**Cost.** The manifest has no flag for the history, so a restore and the pruning read full files without one
to their end. Lasting damage adds about 11 full files with the default options.

**Limits.** Keeping every increment since the last copy was rejected, since it would fill the disk. So after
`--keep`, only `--at` reaches the kept history. A new database that replaces the damaged one counts as a copy.

**Mistake.** The search first ran before the new directory existed, which `RestoredCutTest.SignalLeavesNoFile`
detected.

# A restored gap refused later returns

**Found by.** An independent model tester of the apply and restore fixes.

**Symptom.** After a restore of two shards without the history, a transfer after the full file could not be
returned.

**Cause.** The gaps ended at the time of the restore.

**Fix.** They end at the full file's time.

**Test.** `tests/system/reproductions/fixed/backup/restored_gap_refuses_later_return.js`.

**Cost.** None.

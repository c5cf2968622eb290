# A clock step truncated a restore

**Found by.** An independent model tester of the core.

**Symptom.** A leader's clock was 1 h ahead for 300 ms, and a restore to any time in the next hour
ended at the step.

**Cause.** A shard stopped at its first later record, and a file's time was a running maximum.

**Fix.** A file has the time of its shards' last records. `find_cut` looks at each point where a
shard's times pass the requested one, and takes the first with a step of at most 1 s, or else the
smallest. The chain is selected likewise.

**Test.** `RestoredCutTest.ContinuesPastAForwardClockStep` and `StopsBeforeALaterBackwardClockStep`.

**Rejected options.** Stopping after the last earlier record fails for a backward step. A majority
of the records fails for a step that lasts.

**Cost.** One more pass over the increments. A time that a clock has passed regularly twice is
ambiguous, and gets the first. A time during a forward step gets the start of the step, which the
restore prints.

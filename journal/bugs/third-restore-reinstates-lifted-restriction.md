# A third restore reinstated a lifted ban

- **Found by** an independent model tester of the fixes to the log and its tools.
- **Symptom.** City A banned a player. B, restored from A, lifted the ban. C was restored from before the ban, and kept it.
  A restore of B then banned the player again. Removals from the allowlist did the same.
- **Cause.** A kept restriction had no time, so it counted as C's own.
- **Fix.** It gets the time that it had in its source, or else the end of the source's backup.
- **Test.** `third_restore_reinstates_lifted_restriction.js`.
- **Cost.** That time is an upper bound. If A's backup continues past the restored time of B, the restriction is still
  kept, and printed.

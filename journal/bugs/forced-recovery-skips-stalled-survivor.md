# A forced recovery skipped a survivor that stalled

- **Found by** an independent model tester of the fixes to the log.
- **Symptom.** The current survivor campaigned and then stalled, while the empty replicas waited for a lagging
  one. The lagging one was elected, and 20 confirmed actions were lost.
- **Cause.** The [wait for every address](forced-recovery-skips-slow-survivor.md) discarded vote requests, and
  `RecoveryVoteFilter` dropped a candidate's log position after 5 s.
- **Fix.** The filter records every vote request, and keeps the newest position without a timeout.
- **Test.** `fixed/replicas/forced_recovery_skips_stalled_survivor.js`, which failed before.
- **Cost.** If that survivor is lost too, the empty replicas need a restart, which a warning says. A survivor
  that stalls between its handshake and its first vote request is still not protected.

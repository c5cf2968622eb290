# A restart of the servers recorded `too_fast` against a walking player

- **Found by** an independent model tester of the pages.
- **Symptom.** The history had the violation, and the play page's chat showed the event's JSON.
- **Cause.** The game walked on while no node took its reports, and the new owner could not tell that from a cheat.
- **Fix.** After an adoption or a stall of the partition, the refusals of a second's worth of moves are silent
  corrections. They count moves, because a client may reconnect much later. The page shows no such event.
- **Test.** `LevelMovementTest.ReportThatHasRunAheadDuringATakeoverIsNoViolation`.
- **A bug of the fix.** An independent model tester found that below a clock rate of 20% every step counted as a stall, so
  no violation was reported. Only an interval that exceeds the previous one counts now, as
  `LevelMovementTest.DilationExcusesNoViolation` shows.

# A rebuilt history accepted an old cursor after the clock was set back

- **Found by** a model's review of the code; it was a known issue.
- **Symptom.** The cursor was refused while it was beyond the history's end. Once a later start had jumped past it, it
  was accepted, and skipped all entries before that jump.
- **Cause.** Only the first jump refused the cursors that it omits.
- **Fix.** Every later jump does too. A cursor can still collide with a sequence that the new history has issued, if the
  clock at the rebuild is less than one microsecond per entry before the cursor. An integer cursor has no room for an
  identity of its database.
- **Test.** `EventBudgetTest.RefusesACursorOfAHistoryWhoseClockWasAhead`

## A cursor that equals a new sequence

- **Cause.** The wall clock was the only bound of a former history's sequences.
- **Fix.** The console saves a bound in `sequence_limit.txt`, outside `history/`, before a commit exceeds it. A jump goes to the
  higher of the clock and the bound that the console has read at its start.
- **Test.** `EventBudgetTest.RebuiltHistoryExceedsTheFormerSequencesAtAnyWallTime`.
- **Cost.** One synced write for each jump, and for every 65,536 entries.
- **Rejected.** A random first sequence: a restore without a history keeps old cursors valid only because the clock bounds them.
  The leaders' times: the first jump precedes the reading of the later records, and one machine has one clock.
- **Still open** if that file is lost together with the history (`KnownDefectAcceptsAFormerCursorThatEqualsANewSequence`). The new console
  then has only the logs and its clock. No record has the former console's clock or sequences, so every integer that it could issue is a
  possible former cursor. A record for the bound would cover this, except across a restore. It needs a rule in the log and in both
  oracles, and a commit before each start of the history, and was not built.

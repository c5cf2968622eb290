# A rebuilt history accepted an old cursor after the clock was set back

- **Found by** a model's review of the code; it was a known issue.
- **Symptom.** The cursor was refused while it was beyond the history's end. Once a later start had jumped past it, it
  was accepted, and skipped all entries before that jump.
- **Cause.** Only the first jump refused the cursors that it omits.
- **Fix.** Every later jump does too. A cursor can still collide with a sequence that the new history has issued, if the
  clock at the rebuild is less than one microsecond per entry before the cursor. An integer cursor has no room for an
  identity of its database.
- **Test.** `EventBudgetTest.RefusesACursorOfAHistoryWhoseClockWasAhead`

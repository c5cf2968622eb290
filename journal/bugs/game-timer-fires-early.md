# A game timer fired early after a crash

- **Found by** a model review of the documented caveats.
- **Symptom.** At a clock rate of 12%, a timer of 6 s fired after 1.7 s of game time.
- **Cause.** Only a handoff saved the postponement.
- **Fix.** The partition saves it whenever it has grown by 250 ms, for at most 128 KiB of roots per step. A crash
  forgets only the unsaved rest.
- **Test.** `DueHandlerTest.GameTimerKeepsItsPostponementAfterATakeover`.
- **Cost.** Up to 128 KiB more log per step, only while a partition skips slots or just after.

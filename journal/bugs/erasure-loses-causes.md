# An erasure missed entries that the user had caused

- **Found by** an independent model tester; the timers by the model that fixed the erasure.
- **Symptom.** The history kept the events of timers, and those of handlers that had waited during a console restart.
- **Cause.** The causes of pending handlers were only in memory, and timers had none.
- **Fix.** The table `causes` of history schema 5 has them. A timer without arguments that repeats or sets itself again gets
  none, or a routine of the world would be charged to one player. Each player's message and new root costs a row; that was not
  measured.
- **Test.** `fixed/erasure/console_restart_hides_entry_from_erasure.js`, `erasure_leaves_marker.js`

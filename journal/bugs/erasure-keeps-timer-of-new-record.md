# An erasure kept the events of a timer on a new record

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** One action created a record and set a timer with the user's text on it. The timer's event kept that text after the erasure.
- **Cause.** A node merges a new record's updates into its creation, and the history looked for timers only in updates.
- **Fix.** It also reads the timers of a creation.
- **Test.** `fixed/erasure/erasure_keeps_timer_of_new_object.js`.

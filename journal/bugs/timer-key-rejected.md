# `cancel_timer` rejected the key that `on_timer` passed

- **Found by** an independent model tester of the scripts.
- **Symptom.** A handler that cancelled its own timer failed with "the name is empty".
- **Cause.** A timer without a key has the key `""`, which was checked as a name.
- **Fix.** `set_timer` and `cancel_timer` accept it.
- **Test.** `tests/system/reproductions/fixed/handlers/timer_key_argument_rejected.js`.
- **Cost.** None.

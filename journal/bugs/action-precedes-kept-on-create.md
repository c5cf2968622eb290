# The retry of a failed `on_create` overwrote an action

- **Found by** an independent model tester of the game rules.
- **Symptom.** A player set a job while `on_create` had an error. After the correction, `on_create` reset it.
- **Cause.** Only logins and zone changes waited for a kept `on_create`. Actions, timers and messages didn't.
- **Fix.** An object's own handler that assigns one of its fields or properties ends with an error, and retries `on_create`.
  So an action is refused, a timer is kept, and a message returns.
- **Regression.** An `on_key_claim` or `on_message_return` that failed in this way stayed kept until the next reload, as an independent model
  tester of the script fixes showed (`fixed/key_claims/key_claim_stays_kept_after_on_create.js`). The completion of `on_create` now makes the kept calls of
  the object and of its items due. Those in an overflow account, in an item that has left, or beyond 128 KiB of state still wait for a reload
  (`open/given_item_keeps_waiting_call.js`).
- **Rejected.** Refusing every action lets one error stop all new players. Skipping the retry's writes to changed fields
  would lose `points = points + 100` in `on_create`.
- **Not covered.** Another object's handler can always precede `on_create`, as the creating one does, and may be the repair.
- **Test.** `tests/system/reproductions/fixed/on_create/action_precedes_kept_on_create.js`, which failed before.
- **Cost.** Those handlers fail until `on_create` completes.

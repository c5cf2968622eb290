# A new player acted before `on_create`

- **Found by** the model that fixed the scripts, by reading.
- **Symptom.** A player who registered while an edit of `new_character` loaded could act before `on_create`
  and `on_login`.
- **Cause.** Those handlers [wait for the edit's scripts](placement-runs-former-on-create.md), but actions
  didn't.
- **Fix.** The first action of such a character waits for the scripts and both handlers.
- **Test.** `fixed/on_create/action_precedes_on_create.js`, which failed before.
- **Cost.** That action is delayed by the load, and is refused as unavailable after 20 s.
- **Sequel.** An action also preceded [an `on_create` that waited for an object](action-precedes-waiting-on-create.md).

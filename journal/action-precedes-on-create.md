# A new player acted before `on_create`

- **Found by** the model that fixed the scripts, by reading.
- **Symptom.** A player who registered while an edit of `new_character` loaded could act before `on_create`
  and `on_login`.
- **Cause.** Those handlers [wait for the edit's scripts](placement-runs-former-on-create.md), but actions
  didn't.
- **Fix.** The first action of such a character waits for the scripts and both handlers.
- **Test.** `fixed/action_precedes_on_create.js`, which failed before.
- **Cost.** That action is delayed by the load, and is refused as unavailable after 20 s.
- **Still open.** An independent model tester showed that an action precedes an `on_create` that waits for an
  object (`open/action_precedes_waiting_on_create.js`). Waiting there too was not tried: a new player's
  first action would then depend on every district that `on_create` reads.

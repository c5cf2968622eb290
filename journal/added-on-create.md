# An added `on_create` skipped existing objects

- **Found by** an independent model tester of the scripts.
- **Symptom.** Adding `phone.lua` to the example city gave no existing character a number.
- **Cause.** One flag per object stood for all handlers of its type.
- **Fix.** `apply` matches the handlers of the running scripts with those of the edit by their words, and gives the
  surplus the next generation. An object saves the highest generation that has run. Identifying a handler by its file,
  text or position was rejected: a rename, an edit or an insertion would then pay every player's starting cash again.
- **Test.** `AddedOnCreateTest`, and `tests/reproductions/fixed/added_on_create_skips_existing.js`, which failed
  before.
- **Cost.** An `apply` that changes scripts loads both versions once more. An edit that removes one handler of a type
  and adds another counts as a change of that handler.

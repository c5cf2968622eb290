# A reload without a handler discarded its kept calls

- **Found by** a model tester, by reading, and then reproduced.
- **Symptom.** A faulty script was removed, corrected and restored. Its kept `on_create` and `on_message_return` never ran.
- **Cause.** A retry without a handler counted as completed.
- **Fix.** Returned messages and key claims stay kept, like timers. An object whose `on_create` is gone counts as uninitialized
  again, so it blocks nothing, and a restored handler runs. Logins and zone changes are still discarded: a kept one would block its opposite.
- **Test.** `tests/system/reproductions/fixed/world_edits/reload_without_handler_discards_call.js`, which failed before.
- **Cost.** Discarding such calls needs an empty handler.

# A full holder can't send a part of a stack

- **Found by:** an independent model tester.
- **Symptom:** `remote_give` of some units gets `LIMIT_EXCEEDED` at 4,096 items or 8 MiB.
- **Cause:** A message carries whole items, so the stack is first split inside the sender.
- **Fix:** None, and not attempted in code. The log checks the item count after each operation, so a fix changes the record format.
- **Test:** `tests/system/reproductions/open/game/full_holder_cannot_send_units.js`.
- **Cost and limits:** The refusal loses nothing. `give`, and sending a whole stack, work.

# A full holder could not send a part of a stack

- **Found by** a model tester of an earlier release.
- **Symptom.** `remote_give` was `LIMIT_EXCEEDED` for a sender with 4,096 items or 8 MiB, although `give` worked.
- **Cause.** It splits the stack inside the sender, and then sends the new one.
- **Fix.** That creation is marked as sent, and needs no room in its holder.
- **Test.** `fixed/game_rules/full_holder_cannot_send_units.js`.

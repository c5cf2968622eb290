# An earlier unban undid a later ban

- **Found by** an independent model review of the code.
- **Symptom.** One handler unbanned a user through its second character and banned it through the first. The user could
  log in.
- **Cause.** The second character forwarded its command, which the direct one overtook.
- **Fix.** Both are messages to one target in shard 0, whose leader applies them in their order.
- **Test.** `fixed/users/earlier_unban_undoes_later_ban.js`.

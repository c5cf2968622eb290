# The ban of an offline player recorded a logout

- **Found by** an independent model tester of the console.
- **Symptom.** The history, events and webhooks had a `logout` at the time of the ban.
- **Cause.** The history takes a fence for a logout unless the character has a `UserState`, which keeps the ordinals of
  old records.
- **Fix.** A ban now arrives as a copy of the row, which writes that state before the fence.
- **Test.** `fixed/users/ban_records_logout_of_offline_player.js`.

# An erasure left an event of `on_create` in the history

- **Found by** an independent model tester of backups.
- **Symptom.** The payload kept a personal field of a record that the user's action had created.
- **Cause.** The history followed a player's effects only through messages.
- **Fix.** It also follows them to the `on_create` of a new root. Like a message's, that link is only in memory, so a
  restart of the console in between still loses it. Timers and key claims are not followed.
- **Test.** `fixed/erasure/erasure_keeps_event_of_on_create.js`.
- **Cost.** Such events count towards the player's `player_event_size`.

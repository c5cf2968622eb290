# A banned or deleted character took a slot

- **Found by** an independent model tester of the clients.
- **Symptom.** A banned login held a player slot for 10 s, and a deleted character's slot ended another session.
- **Cause.** Shard 0 granted the slot before the gateway had read the character.
- **Fix.** Shard 0 checks [the user's row](../user-rows.md) first.
- **Test.** `fixed/users/banned_login_holds_player_slot.js`, `fixed/users/deleted_character_slot_replaces_session.js`.

A login that was refused while it waited in the queue still left its entry, which took the next slot for 10 s, as a later model tester showed.
The gateway now cancels that entry, or a slot that it has just got (`fixed/users/refused_queued_login_takes_slot.js`).
If the login continued with another character instead, the deleted one's entry stayed too. Shard 0 now drops it when it refuses that character
(`fixed/users/deleted_default_character_keeps_queue_entry.js`).

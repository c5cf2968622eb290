# A ban waited for an offline character's district

- **Found by** an independent model tester of the console.
- **Symptom.** The district of a user's offline first character was down. A ban stayed pending, and the user played on.
- **Cause.** Only the first character could save a ban.
- **Fix.** [The user's row](../user-rows.md) in shard 0 saves it, and waits for no character without a slot.
- **Test.** `fixed/users/ban_waits_for_unplayed_character.js`.

# A character lost its user after an erasure or a repair

- **Found by** an independent model review of the code, and a model tester of backups.
- **Symptom.** A character that was created during an erasure, or whose predecessor a repair had lost, vanished from the
  list and ignored bans.
- **Cause.** The list of characters ended at the first missing number, and each followed the id of a first character
  that no longer had the key.
- **Fix.** The list tolerates gaps, and no character is special: [the user's row](../user-rows.md) has those that have a
  key.
- **Test.** `fixed/users/character_created_during_erasure_escapes_ban.js`,
  `fixed/users/repair_detaches_second_character.js`, `fixed/users/repair_hides_later_character.js`.
- **Cost.** A lookup tries 99 keys. Not measured.

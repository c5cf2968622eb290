# `object` and exports omitted the ban of an unplayed character

- **Found by** independent model testers of the console and of backups.
- **Symptom.** A banned user's further character showed no ban until its first login.
- **Cause.** Both read the character's copy, which it got only then.
- **Fix.** Both read [the user's row](../user-rows.md), and every character gets its copy at once.
- **Test.** `fixed/users/object_omits_ban_of_unplayed_character.js`,
  `fixed/users/export_omits_ban_of_second_character.js`.

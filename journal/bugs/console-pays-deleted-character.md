# The console paid a deleted character

- **Found by** independent model testers of the console and of its connectors.
- **Symptom.** An order for an account went to its deleted character: by `target`, after a restart of the console, and
  while its links stalled. With `target`, `character` was ignored.
- **Cause.** A name meant the first character's key, and the console checked the age of its state only if a lookup
  failed.
- **Fix.** One function chooses the character for every parameter, from a recent state, and refuses an ambiguous name.
  Since a deletion may still follow the choice, the character itself refuses `mint`, a return, and goods from a
  service's script action.
- **Test.** `fixed/users/account_name_selects_deleted_character.js`,
  `fixed/users/restarted_console_pays_deleted_character.js`, `fixed/users/outdated_copy_pays_deleted_character.js`,
  `fixed/users/invoke_ignores_character_number.js`,
  `fixed/users/order_pays_deleted_character_by_number.js`. `StaffTest.DeletedCharacterGetsNeitherMintedNorReturnedGoods`.
- **Cost.** In a world with several characters per user, a console that is cut off from every shard refuses commands
  that name no character number.
- **The original script** of the restart fills the log with arguments of 10,000 bytes. The manual's limit is 8 KiB, which
  another fix now enforces, so that script ends in its setup. Its copy in `fixed/` sends the same 24 MB in arguments of
  8,000 bytes, and differs in nothing else.

## The other commands

An independent model tester stalled the console's links for 1.3 s, while a user replaced its character. `freeze` and `membership` then had
status 200, but changed the deleted character, because that refused only goods. It now refuses every command for a character, so staff
`undelete` it first. The test is `StaffTest.DeletedCharacterRefusesCommands`.

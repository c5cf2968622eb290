# `undelete` exceeded the limit on characters

- **Found by** an independent model tester of earlier leads.
- **Symptom.** A user had 3 characters with a limit of 2.
- **Cause.** The character executed the command, and knew no other.
- **Fix.** [The user's row](../user-rows.md) decides it, with `LIMIT_EXCEEDED`.
- **Test.** `fixed/users/undelete_exceeds_character_limit.js`. `UserRulesTest.UndeleteKeepsTheCharacterLimit`.

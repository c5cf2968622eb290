# `undelete` during a deletion had no effect

- **Found by** an independent model tester of the users' rows, before any release.
- **Symptom.** The character had executed its deletion, but its report was delayed. `undelete` was `OK`, and it stayed
  deleted.
- **Cause.** The row showed the deletion as pending, which the command took for not deleted.
- **Fix.** The command waits for the outcome. The user's other commands pass it.
- **Test.** `fixed/users/undelete_during_deletion_has_no_effect.js`.

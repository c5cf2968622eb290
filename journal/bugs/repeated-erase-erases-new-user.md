# A repeated "Erase user" erased a new user

- **Found by** an independent model tester of the console.
- **Symptom.** The answer was lost, the account logged in as a new user, and the dialog's second confirmation erased that one.
- **Cause.** `erase` names only the account, and has no idempotency key, because the staff log must forget the account.
- **Fix.** It takes an optional `character_id`, which the page sends.
- **Test.** `fixed/erasure/repeated_erase_dialog_erases_new_user.js`

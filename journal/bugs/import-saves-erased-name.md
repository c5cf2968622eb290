# An import saved an erased user's name again

- **Found by** an independent model tester.
- **Symptom.** No erasure could remove it, because the account no longer selects the character.
- **Cause.** The import resolved the reference to the erased character like any other.
- **Fix.** It refuses the row, with its line. An erasure during the import is completed by the console's review at its next
  start or edit.
- **Test.** `fixed/erasure/import_saves_name_of_erased_user.js`

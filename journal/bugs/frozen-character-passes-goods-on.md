# A frozen character passed its goods on

- **Found by** an independent model tester of the console.
- **Symptom.** Its user deleted it, and `before_character_delete` moved its cash.
- **Cause.** A deletion did not test the freeze.
- **Fix.** The character refuses the deletion before the hook runs.
- **Test.** `fixed/users/frozen_character_passes_goods_on.js`.

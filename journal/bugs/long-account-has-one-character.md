# A long account name allowed only one character

- **Found by** an independent model tester of the clients.
- **Symptom.** With 119 or 120 bytes, the second creation was refused.
- **Cause.** The number in a further character's key counted toward the 128 bytes of a key.
- **Fix.** It no longer counts.
- **Test.** `fixed/users/long_account_has_one_character.js`.

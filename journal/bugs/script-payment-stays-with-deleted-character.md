# A script's payment stayed with a deleted character

- **Found by** an independent model review of the code.
- **Symptom.** `send_message` with money to a deleted character did not return.
- **Cause.** Only built-in payloads tested the deletion.
- **Fix.** Both paths use `must_return_goods`.
- **Test.** `fixed/users/script_payment_stays_with_deleted_character.js`.

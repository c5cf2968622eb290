# An erasure kept an order that named the user in an argument

- **Found by** an independent model tester.
- **Symptom.** The staff log had its arguments and its result.
- **Cause.** The redaction examined only the target and the account names.
- **Fix.** It also searches the script's arguments for the characters.
- **Test.** `fixed/erasure/erasure_keeps_order_that_names_user.js`

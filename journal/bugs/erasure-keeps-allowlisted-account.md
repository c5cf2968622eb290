# An erasure kept the name in the `allowlist` that had registered it

- **Found by** the model that had moved that registration into the command, before any release.
- **Symptom.** After the erasure, the staff log's saved action and the history's `staff_action` entry had the account's name.
- **Cause.** The erasure of the staff log did not know the new field. The rule cleared the transaction's arguments, but the node
  sets them after the rule.
- **Fix.** The staff log clears the field, and the node saves no arguments for such a command.
- **Test.** `fixed/users/erasure_keeps_allowlisted_account.js` searches both databases' files.

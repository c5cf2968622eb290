# An erasure emptied other users' entries of the staff log

- **Found by** a model tester.
- **Symptom.** A teleport of B to the erased A lost its subject and its reason.
- **Cause.** Any mention of the account replaced all arguments.
- **Fix.** Only the entry's subject does that. Another user's entry loses the argument with the name. A return from the
  erased user also loses its reason, because it is an operation on that user too.
- **Test.** `fixed/erasure/erasure_strips_other_users_operations.js`.

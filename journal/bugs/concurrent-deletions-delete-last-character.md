# Concurrent deletions deleted the last character

- **Found by** an independent model tester of the clients.
- **Symptom.** Two deletions at once left a user without a character.
- **Cause.** A gateway counted the remaining characters in its mirror, and each character deleted itself alone.
- **Fix.** [The user's row](../user-rows.md) admits one pending deletion at a time.
- **Test.** `fixed/users/concurrent_deletions_delete_last_character.js`. `UserRaceTest` checks it under faults.

# The console showed no ban for a further character of a stored user

- **Found by** an independent model tester of the upgrade from 0.5.0.
- **Symptom.** `object` showed neither the ban nor the allowlist flag for an unplayed second character. Logins were
  refused correctly.
- **Cause.** Such a user gets no row in the background, and without a row the console read the character's own copy.
- **Fix.** It then reads the first character, as the export and the row's completion do.
- **Test.** `fixed/users/stored_users_migrate.js`.

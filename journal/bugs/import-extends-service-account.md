# An import added a character to a service's account

- **Found by** an independent model tester of imports.
- **Symptom.** `import --extend-accounts` created a character with its cash that no token could play.
- **Cause.** The import asked shard 0 only who owns an account's key.
- **Fix.** The answer also says whether that is a service, and the import names the line. For a user without a row,
  shard 0 reads the character, if it has it. So it can't recognize a service of 0.5.0 in another district that has not
  logged in since the upgrade, in a world with one character per user, where no leader completes the rows.
- **Tests.** `ImportTest.ExtendsNoAccountOfAService` and `fixed/backup/import_extends_service_account.js`.

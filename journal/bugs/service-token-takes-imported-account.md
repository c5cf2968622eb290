# A service token took an imported account

- **Found by** an independent model tester.
- **Symptom.** The player could never log in, and staff could not ban the account.
- **Cause.** The first login decided the kind of an account that an import or `allowlist` had registered.
- **Fix.** Only the login that registers an account makes it a service. A service of 0.5.0 whose first login was never saved now
  needs another account, unless it is a console's.
- **Test.** `fixed/users/service_token_converts_imported_account.js`

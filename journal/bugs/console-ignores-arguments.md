# The console ignored arguments with status 200

- **Found by** an independent model tester of the console.
- **Symptom.** `teleport` with `to` ignored `z` and `instance`, and `mint` without `type` ignored `quantity`.
- **Cause.** Only `x` and `y` were checked against `to`, and nothing checked `quantity`.
- **Fix.** Both get status 400. A `z` or `instance` of 0 is the default, and still passes: the saved arguments have the defaults, so
  removing those would make a repeated idempotency key of an earlier release look reused.
- **Test.** `fixed/console/console_ignores_arguments.js`

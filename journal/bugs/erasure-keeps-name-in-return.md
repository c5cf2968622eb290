# An erasure left the account's name in a return's result

- **Found by** an independent model tester of backups.
- **Symptom.** The staff log still showed "100 cash from ACCOUNT".
- **Cause.** Only `invoke` lost its `detail`.
- **Fix.** A return from an erased holder loses it too.
- **Test.** `fixed/erasure/erasure_keeps_name_in_return.js`.

# A repeated order of an erased user got status 422

- **Found by** an independent model tester of backups.
- **Symptom.** The status says that the order had no effect, although it was applied.
- **Cause.** The request was compared with the erased arguments.
- **Fix.** Only the remaining arguments are compared. A saved digest would detect every reuse, but could confirm guessed
  data.
- **Test.** `fixed/erasure/erasure_breaks_idempotency_key.js`.
- **Cost.** Another order with an erased order's key gets that operation instead of status 422.

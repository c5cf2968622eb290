# A fatal error ignored the log format

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With `NIMBARA_LOG_FORMAT=json`, the line with the cause of an exit was plain text.
- **Cause.** `main` printed it with `fprintf`.
- **Fix.** `log_fatal_error` uses the configured format. A failed `NIMBARA_CHECK` still prints text before it
  aborts.
- **Test.** `fixed/operations/fatal_error_is_not_json.js`.
- **Cost.** None.

# An explicit count overrode a repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A second dialog, a dialog's retry, or a client that posted a trace's `amount` paid a repaid victim again. A regression of c92e9cb.
- **Cause:** The count was also the override flag, and the dialog's own check missed other returns and retries.
- **Fix:** Only the boolean `ignore_repayments`, which the dialog's checkbox sets, overrides a repayment.
- **Test:** `second_dialog_overrides_repayment.js`, `dialog_retry_overrides_repayment.js` and `explicit_count_overrides_repayment.js` in `tests/system/reproductions/fixed/`.
- **Cost and limits:** One more parameter. It also overrides a repayment that arrives just before the request.

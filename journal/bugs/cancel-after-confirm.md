# Cancel closed a dialog whose operation was sent

- **Found by** a model tester in a browser.
- **Symptom.** The ban applied later.
- **Cause.** Only Confirm was disabled during the request.
- **Fix.** The dialog stays until the answer. After no answer or `UNKNOWN`, it says that the operation may apply, and
  its button is Close.
- **Tests.** `tests/system/reproductions/fixed/console/cancel_after_confirm_applies_ban.js`.
- **Cost.** None.

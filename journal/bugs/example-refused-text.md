# The example city did not report a refused text

- **Found by** an independent model tester.
- **Symptom.** The notice was lost if the sender's connection was down, and its next login reported nothing.
- **Cause.** The script took `is_online` for proof that an event arrives.
- **Fix.** It counts every refused text for the next login.
- **Test.** `tests/system/reproductions/fixed/example_city/example_refused_text_is_unreported.js`.
- **Cost.** A connected sender is told twice.

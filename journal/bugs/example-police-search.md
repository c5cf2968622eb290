# The example's police search missed capitals outside ASCII

- **Found by** a model tester in a browser.
- **Symptom.** It found neither `Émile` nor `Ирина`.
- **Cause.** `string.lower` changes only A to Z, and the manual advised it.
- **Fix.** The example has `lib/fold_case.lua`, whose ranges are generated from Python's Unicode data, and the manual
  points to it.
- **Rejected.** A `string.lower` for Unicode would change the results of existing scripts, and so their saved index
  values.
- **Tests.** `examples/city/tests/police_test.lua`.
- **Cost.** The search does not equate a letter with its decomposed form.

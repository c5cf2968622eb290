# `nimbara level` accepted a file that `apply` refused

- **Found by** an independent model tester of inputs and formats.
- **Symptom.** For a missing image it printed a warning, and exited with 0.
- **Cause.** Only `apply`'s reader turned the missing file into an error.
- **Fix.** The importer refuses it, and has no warnings any more.
- **Test.** `PackedLevelTest.MissingImageIsAnError`.

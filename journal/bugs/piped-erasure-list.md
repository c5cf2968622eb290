# A restore ignored an erasure list from a pipe

- **Found by** an independent model tester of inputs.
- **Symptom.** `--erasures <(cat a b)` restored the erased user without a message.
- **Cause.** The reader took the file's size, which is 0 for a pipe.
- **Fix.** It reads to the end, and the restore keeps the lines.
- **Test.** `fixed/erasure/piped_erasure_list_is_ignored.js`.

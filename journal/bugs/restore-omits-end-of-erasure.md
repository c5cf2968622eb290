# An erasure that a restore completed never got its entry `erased`

- **Found by** an independent model tester.
- **Symptom.** A caller that had got status 202 could not learn of the completion.
- **Cause.** The restore marked the characters as purged, and only the console's pass writes the entry. A console that stopped between
  those two steps had the same fault.
- **Fix.** The console's review at its start repeats each erasure that the staff log has without that entry.
- **Test.** `fixed/erasure/restore_omits_end_of_erasure.js`

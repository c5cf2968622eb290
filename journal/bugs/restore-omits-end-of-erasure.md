# An erasure that a restore completed never got its entry `erased`

- **Found by** an independent model tester.
- **Symptom.** A caller that had got status 202 could not learn of the completion.
- **Cause.** The restore marked the characters as purged, and only the console's pass writes the entry. A console that stopped between
  those two steps had the same fault.
- **Fix.** The console's review at its start repeats each erasure that the staff log has without that entry.
- **Test.** `fixed/erasure/restore_omits_end_of_erasure.js`
- **A later report.** A model tester saw no `erased` after 4 of 132 kills right after `erase`, and left no script. `erase` answers just
  before that entry is written, which is the interval above. A directed test did not reproduce it in 180 kills of a build with this fix,
  half of them at the answer; whether the tester's build had the fix is unknown. `fixed/erasure/console_kill_omits_end_of_erasure.js` stays.

# A console's crash hid who had requested an erasure

- **Found by** an independent model tester of the erasure mark, before any release.
- **Symptom.** The restarted console erased the user, but the staff log had no `erase` with the member.
- **Cause.** The entry followed the mark.
- **Fix.** It is saved first, as `erase_request`, and becomes `erase` once the request or the restarted console sees the mark. Saving
  `erase` first was rejected: a reader could not tell from it whether the erasure is accepted. A refused request now stays in the log.
- **Test.** `fixed/erasure/console_crash_hides_erasure_request.js`

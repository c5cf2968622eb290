# A clock step hid restorable times

- **Found by** an independent model tester of the operator's tasks.
- **Symptom.** After the clock went back by 1 h, `restore --at` refused the preceding hour.
- **Cause.** The listing and the selection bounded a chain by the times of its first and last file. Only the cut read
  the records.
- **Fix.** One function derives each shard's times from its records, for the listing and for the cut.
- **Test.** `ListedTimesTest.IncludeThoseBeforeABackwardClockStep`,
  `ListedTimesTest.AreRestorableAfterDamageClockStepsPruningAndConsoleOutages`,
  `fixed/backup/clock_step_hides_restorable_times.js`.
- **Cost.** `verify-backup` reads the increments twice, and the refusal of a time reads them all.

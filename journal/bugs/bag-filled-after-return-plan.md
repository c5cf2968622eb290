# A return took what entered a bag while it was in flight

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A ring that was stored between the plan and the command went to the victim.
- **Cause:** Only the console checked the contents. Its database also lags up to 250 ms behind the state from which it reads them.
- **Fix:** The command [lists what it takes](return-of-filled-bag-is-refused.md). The planner waits until the database has the entries of the state that it has read.
- **Rejected:** A digest of the contents: a thief who keeps changing the bag would block every return.
- **Test:** `tests/system/reproductions/fixed/returns/bag_filled_after_return_plan.js`, `StaffTest.RestoreLeavesTheUnlistedContentsWithTheHolder`.
- **Cost and limits:** The trace of a bag with contents or cash waits for the history's next commit, which is due within 1 s.

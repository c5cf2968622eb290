# A deposit during the plan reduced the returned cash

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A bag with 100 stolen cash returned with 80 or 90.
- **Cause:** The planner subtracted the deposits of a newer database snapshot from an older balance. Units had the same race.
- **Fix:** An object's state names the log indexes that it includes, and the trace of its contents ends there.
- **Test:** `tests/system/reproductions/fixed/deposit_during_plan_reduces_returned_cash.js`.
- **Cost and limits:** One scan of the entries that were committed during the plan.

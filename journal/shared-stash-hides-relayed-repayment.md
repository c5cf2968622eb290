# A shared stash hides a relayed repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** The courier of a repayment had once withdrawn the victim's units from a shared stash. The return paid the victim again.
- **Cause:** From reading the code: `CourierDebts` counts every withdrawal as a debt to the depositor.
- **Fix:** None was attempted: it changes the count of repayments, and no independent test of that change was possible before the release.
- **Test:** `tests/reproductions/open/shared_stash_hides_relayed_repayment.js`.
- **Cost and limits:** The thief pays twice.

# A shared stash hides a relayed repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** The courier of a repayment had once withdrawn the victim's units from a shared stash. The return paid the victim again.
- **Cause:** `CourierDebts` counts every withdrawal as a debt to the depositor.
- **Fix:** None. The courier owes the victim 10 units and passes it 5, which settle that debt. `fixed/one_repayment_settles_two_thieves.js` requires the same for a courier whose withdrawal was a theft, and the history can't tell the two withdrawals apart. A refusal would fail that test too.
- **Failed attempt:** Units that the courier passes to others reduced its debt from withdrawals. The script passed, but if staff also returned the withdrawal, the repayment counted for both losses, and the victim got 15 of 20 units. Without the change it gets 20. A fix needs one ledger for all receivers.
- **Test:** `tests/system/reproductions/open/shared_stash_hides_relayed_repayment.js`.
- **Cost and limits:** The thief pays twice. The victim gets no more than it lost to both players.

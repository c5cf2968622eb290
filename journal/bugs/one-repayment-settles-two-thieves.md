# One repayment settled two thieves' thefts

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief who had stolen from a stash repaid with another thief's units, and both returns were refused.
- **Cause:** A courier's debt ignored withdrawals from stashes, and a withdrawal ignored its depositors' debts.
- **Fix:** `CourierDebts` counts a withdrawal as a transfer from each depositor.
- **Test:** `tests/system/reproductions/fixed/one_repayment_settles_two_thieves.js`.
- **Cost and limits:** A debt that precedes the courier's latest 1,000 entries may be ignored.

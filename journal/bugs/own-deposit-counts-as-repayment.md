# A victim's own deposit counted as a repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A victim paid cash into its stored wallet, and a thief handed it the wallet unchanged. The return was refused as repaid.
- **Cause:** Only the cash that the wallet had when it left the victim counted as the victim's own.
- **Fix:** The victim's deposits before the receiver's first access count too.
- **Test:** `tests/system/reproductions/fixed/own_deposit_counts_as_repayment.js`.
- **Cost and limits:** One query for each lent wallet.

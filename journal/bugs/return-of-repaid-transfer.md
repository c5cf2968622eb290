# A return paid what was repaid

- **Found by:** a model tester in a browser.
- **Symptom:** V paid T 200, T paid it back, and a return paid V again.
- **Cause:** Only marked returns reduced the loss.
- **Fix:** The trace subtracts and reports `repaid_count`. A repayment counts for one transfer; see `repayment-counts-for-each-stash-theft.md`. Unmarked returns, such as those of 0.2.0, count as repayments.
- **Test:** `tests/system/reproductions/fixed/returns/return_of_repaid_transfer.js`.
- **Cost and limits:** A trace scans the victim's later entries. See `unrelated-transfer-counts-as-repayment.md` for unrelated payments.

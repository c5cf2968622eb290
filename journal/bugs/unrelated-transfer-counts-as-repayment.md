# An unrelated transfer blocked a return

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A purchase from the victim, or a gift of units with other fields, counted as a repayment. A regression.
- **Cause:** Only the item's name was compared, and a payment's other leg was ignored.
- **Fix:** Neither counts, and `passed_count` shows both. Other payments are undecidable, so the refusal and the dialog say so, and `ignore_repayments` overrides them.
- **Test:** `tests/system/reproductions/fixed/unrelated_transfer_counts_as_repayment.js`, and `return_of_repaid_transfer.js` for the override.
- **Cost and limits:** The history has no fields, so the present stacks are compared, and a deleted one counts as equal. A trade over several transactions counts as a repayment.

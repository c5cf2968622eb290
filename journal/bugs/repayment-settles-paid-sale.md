# A repayment settled a paid sale

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** The theft stayed unpaid in the trace, so its return paid again.
- **Cause:** `count_repaid_goods` excluded trades from repayments, but not from losses.
- **Fix:** A trade is a loss only if it is the returned transfer itself.
- **Test:** `repayment_settles_paid_sale.js` in `tests/system/reproductions/fixed/`.
- **Cost and limits:** A sale whose payment is a separate action is not recognized as a trade.

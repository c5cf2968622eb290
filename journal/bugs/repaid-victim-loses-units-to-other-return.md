# Another victim's return undid a repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief repaid one victim partly with the unit of another, whose return took it. The first loss stayed settled. A regression.
- **Cause:** Only a return to the thief reduced a repayment.
- **Fix:** A return of any other transfer to the same receiver reduces it too, so the first victim's return takes the rest.
- **Test:** `tests/system/reproductions/fixed/repaid_victim_loses_units_to_other_return.js`.
- **Cost and limits:** The first victim still lost the unit until staff returned its transfer; see [the later fix](return-takes-from-repaid-victim.md).

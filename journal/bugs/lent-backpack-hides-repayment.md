# A lent bag hid a repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** After 300 loans of a bag with 200 items, a repayment in a pouch was paid again.
- **Cause:** Each arrival read the entries of all contents, and the search for indirect payments ends without an error at 100,000 entries.
- **Fix:** It reads only the contents that have the lost units' name or are bags.
- **Test:** `tests/system/reproductions/fixed/returns/lent_backpack_hides_repayment.js`.
- **Cost and limits:** As many stacks of that name still reach the limit.

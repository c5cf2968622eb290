# A changed field undid a repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** After a script changed a field of either stack, the return paid again. A regression of c92e9cb.
- **Cause:** The history has no fields, so the present ones are compared.
- **Fix:** Partial: units from the stack that received the transfer are equal without a comparison.
- **Test:** `changed_stack_undoes_repayment.js` in `tests/system/reproductions/fixed/`.
- **Cost and limits:** None. A repayment with a separate stack needed [the fields at that time](repayment-compares-present-fields.md).

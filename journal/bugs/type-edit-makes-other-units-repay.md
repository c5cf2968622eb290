# A type edit made other units repay

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** After a type's version rose, or after an upgrade from 0.3.0, units with other fields counted as a repayment.
- **Cause:** Incomparable digests counted as equal.
- **Fix:** The tracer then compares the stacks' present fields, or those of a deleted stack's last entry.
- **Test:** `tests/system/reproductions/fixed/type_edit_makes_other_units_repay.js`.
- **Cost and limits:** If those are incomparable too, the units count as equal.

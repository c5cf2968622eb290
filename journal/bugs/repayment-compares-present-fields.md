# Later changes decided whether units were a repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A repayment with a separate stack was paid again after a script changed a field. A gift with other fields became a repayment once it was consumed.
- **Cause:** The history had no fields, so the planner compared the present stacks, and took a missing one for equal.
- **Fix:** Each entry has a digest of its item's fields at that time.
- **Test:** `changed_separate_stack_undoes_repayment.js` and `deleted_stack_counts_as_repayment.js` in `tests/system/reproductions/fixed/`.
- **Cost and limits:** History schema 3, with 8 bytes and one SHA-256 for each transfer of an item. Entries of earlier releases, and those before and after a change of the type, [fall back to the latest fields](type-edit-makes-other-units-repay.md).

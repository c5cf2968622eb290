# Units in a bag repaid with outdated fields

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** Fish that had become rotten in a bag repaid fresh fish.
- **Cause:** A bag's entry has no digests of its contents, so the stack's previous entry was used.
- **Fix:** If the stack's fields have changed since that entry, its latest fields must equal the lost stack's.
- **Test:** `tests/reproductions/fixed/packed_units_compare_stale_fields.js`.
- **Cost and limits:** The history can't tell whether the change preceded the arrival, so a later change undoes the repayment: `open/changed_packed_units_undo_repayment.js`. Release 0.3.0 pays that twice too. An exact fix needs a digest for each content of each moved bag.

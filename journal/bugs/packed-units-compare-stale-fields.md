# Units in a bag repaid with outdated fields

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** Fish that had become rotten in a bag repaid fresh fish.
- **Cause:** A bag's entry has no digests of its contents, so the stack's previous entry was used.
- **Fix:** An entry that moves a bag between roots stores its contents' digests. Without them, if the stack's fields have changed since its previous entry, its latest fields must equal the lost stack's. That rule alone was the first fix, and let a later change undo a repayment.
- **Test:** `packed_units_compare_stale_fields.js` and `changed_packed_units_undo_repayment.js` in `tests/system/reproductions/fixed/`.
- **Cost and limits:** The column `content_digests` in schema 3: one hash and about 40 bytes for each content. Bags with over 128 contents, and older entries, have none.

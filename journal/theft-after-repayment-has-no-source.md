# A theft after a repayment has no source

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** After two thefts, a direct repayment, a transfer to an accomplice and a third theft, the returns left a victim with 92 of 100 units. Seeds 3, 31, 33, 40 and 41 of `returns_agree_with_model.js` leave a victim short; only seed 3 was examined.
- **Cause:** From reading the code: the first victim's return exchanges the last theft's units for identities that the second victim already holds. No arrival follows that theft, so `reassigned_count` is 0 and `replace_own_units` doesn't run.
- **Fix:** None was attempted: it changes the count of repayments, and no independent test of that change was possible before the release.
- **Test:** `tests/reproductions/open/theft_after_repayment_has_no_source.js`.
- **Cost and limits:** Staff must return the remaining units by item.

# A theft after a repayment has no source

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** After two thefts, a direct repayment, a transfer to an accomplice and a third theft, the returns left a victim with 92 of 100 units. Seeds 3, 31, 33, 40 and 41 of `returns_agree_with_model.js` leave a victim short; only seed 3 was examined.
- **Cause:** The first victim's return exchanges the last theft's units for identities that the second victim already holds. No arrival follows that theft, so `trace_repayments` returned an empty ledger, in which `replace_own_units` found no repaid loss.
- **Fix:** The search for substitutes builds the owner's ledger without that shortcut.
- **Test:** `tests/system/reproductions/fixed/theft_after_repayment_has_no_source.js`. The five seeds pass.
- **Cost and limits:** One more ledger, only if the owner holds traced units.

# An unpaid loss had no source after crossed repayments

- **Found by:** the seeded model test of returns.
- **Symptom:** After every possible return, a victim lacked 1 to 3 units that an accomplice had. No run paid too much.
- **Cause:** The ledger settles by count, and the trace follows identities. An unpaid loss's own units may have reached its owner as the repayment of another loss, or through an exchange of identities.
- **Fix:** The surplus units of the owner's other repaid losses replace them.
- **Failed attempt:** Using only the loss that the same arrival had settled, and only units from a shared stack, left 4 of 8 seeds failing.
- **Second cause:** In seed 2, a return reopened a loss whose surplus units an earlier return had taken as substitutes. Such units now count as reassigned, so the same surplus replaces them.
- **Test:** `returns_agree_with_model.js` and `crossed_repayments_leave_victim_short.js`, the round of seed 2, in `tests/system/reproductions/fixed/`.
- **Cost and limits:** A trace reads each entry that ends the loss of its units once more.

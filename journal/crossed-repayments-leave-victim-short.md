# An unpaid loss had no source after crossed repayments

- **Found by:** the seeded model test of returns.
- **Symptom:** After every possible return, a victim lacked 1 to 3 units that an accomplice had. No run paid too much.
- **Cause:** The ledger settles by count, and the trace follows identities. An unpaid loss's own units may have reached its owner as the repayment of another loss, or through an exchange of identities.
- **Fix:** Partial. The surplus units of the owner's other repaid losses replace them.
- **Failed attempt:** Using only the loss that the same arrival had settled, and only units from a shared stack, left 4 of 8 seeds failing.
- **Test:** `tests/reproductions/fixed/returns_agree_with_model.js`. Of the seeds 1 to 24, with 6 rounds each, seed 2 still fails; `tests/reproductions/open/crossed_repayments_leave_victim_short.js` is its round.
- **Cost and limits:** From reading: in that round a return reopens a loss whose surplus units an earlier return has taken as substitutes. The ledger does not see that earlier return.

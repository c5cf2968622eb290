# A return paid an indirect repayment again

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief repaid with its own units through a stash, in a bag, or through a third player, and the victim was paid twice.
- **Cause:** Only direct entries between the two roots counted. A first fix added withdrawals from a stash as another case.
- **Fix:** One rule in `repayment_tracer.h`: goods repay a loss if they left its receiver after it, reached the owner with equal fields, and were neither traded nor owed on the way. The tracer reconstructs a bag's contents from their entries, and follows each arrival backwards. A courier's own debt to the next holder is settled first, so no unit counts twice. A first version counted the victim's own lent bag when it came back (`lent_bag_counts_as_repayment.js`).
- **Test:** `indirect_repayment_is_paid_again.js` and `returns_agree_with_model.js` in `tests/system/reproductions/fixed/`; the tests of relayed units and origins in `UnitTracerTest`.
- **Cost and limits:** A trace also reads the victim's other transfers of items, up to a limit. Cash has no units to follow, so cash from a third player is never a repayment.

# A return paid an indirect repayment again

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief repaid with its own units through a stash, in a bag, or through a third player, and the victim was paid twice.
- **Cause:** Only direct entries between the two roots counted.
- **Fix:** Partial: the victim's withdrawal of the receiver's deposit counts.
- **Test:** `UnitTracerTest.CountsAWithdrawalOfTheReceiversDepositAsARepayment`; `tests/reproductions/open/indirect_repayment_is_paid_again.js` shows the rest.
- **Cost and limits:** Bags and third players stay open. An entry does not record a bag's quantities, and a third player's transfer may repay its own debt.

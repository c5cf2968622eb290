# Cash in a nested wallet is paid again

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief repays in a wallet inside a bag, and the return takes the cash again.
- **Cause:** An entry has only the outermost item's balance.
- **Fix:** `find_item_balance` reconstructs a wallet's cash from its last move and its later payments, for arriving and for lent bags.
- **Test:** `tests/system/reproductions/fixed/returns/nested_cash_repayment_is_paid_again.js`.
- **Cost and limits:** The trace of cash also reads the items that came from the receiver or a stash.

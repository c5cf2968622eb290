# Cash in a nested wallet is paid again

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief repays in a wallet inside a bag, and the return takes the cash again.
- **Cause:** An entry has only the outermost item's balance.
- **Fix:** None, and not attempted. It needs the balances of nested items at each transfer, also for the victim's own lent wallets.
- **Test:** `tests/reproductions/open/nested_cash_repayment_is_paid_again.js`.
- **Cost and limits:** The bug is open.

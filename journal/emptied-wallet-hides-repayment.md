# An emptied wallet hides a repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A victim stored a wallet and withdrew its cash in the stash. The thief later repaid in that wallet, and the return paid the victim again.
- **Cause:** From reading the code: `count_lent_goods` deducts the contents at the last departure, even if the victim or a third player has removed them.
- **Fix:** None was attempted: it changes the count of repayments, and no independent test of that change was possible before the release.
- **Test:** `tests/reproductions/open/emptied_wallet_hides_repayment.js`.
- **Cost and limits:** The thief pays twice.

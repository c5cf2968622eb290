# An emptied wallet hides a repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A victim stored a wallet and withdrew its cash in the stash. The thief later repaid in that wallet, and the return paid the victim again.
- **Cause:** `count_lent_goods` deducts the contents at the last departure, even if the victim or a third player has removed them.
- **Fix:** The lent goods are at most those that the bag had when the receiver first accessed it or its contents.
- **Test:** `tests/system/reproductions/fixed/emptied_wallet_hides_repayment.js`.
- **Cost and limits:** One more reconstruction of each lent bag. A bag that the receiver never accessed counts as lent with its former contents, so it still hides relayed units.

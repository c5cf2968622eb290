# The return of a stored bag took a bystander's earlier deposit

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A bystander deposited 80 cash or units in a stolen bag in a stash, and the thief then withdrew the stolen 100. The victim got the 80.
- **Cause:** A withdrawal takes added cash first, and deposited units first, whoever added them.
- **Fix:** The return is refused unless the added cash equals the sum of the players' net deposits, and if a withdrawal of deposits has followed a merge into a stack. Refusing every bag whose cash has both entered and left was rejected: a holder who withdraws all cash and puts it back changes nothing.
- **Test:** `tests/system/reproductions/fixed/returns/stored_bag_takes_earlier_deposit.js`.
- **Cost and limits:** Staff must return the goods by item or amount, even if one player made both the deposit and the withdrawal of the units.

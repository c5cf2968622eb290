# A bag was sold or consumed with its contents

- **Found by** an independent model tester.
- **Symptom.** `sell` paid 5 for a bag that held goods worth 1,000, and `consume` deleted them.
- **Cause.** Both rules looked only at the item itself. `treat` had the same fault.
- **Fix.** All three refuse if items or cash would go with the units. They use `RESULT_WRONG_KIND`, like
  `merge_stacks`, because clients of 0.3.0 know no new code. `buy` still delivers filled stock.
- **Test.** `TradeTest.ItemWithContentsIsNeitherSoldNorConsumed`.
- **Cost.** A player must empty the bag first.

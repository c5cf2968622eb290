# A full holder could not accept a swap

- **Found by** an independent model tester.
- **Symptom.** A player with 4,096 items got `RESULT_LIMIT_EXCEEDED` for a trade of one item for one.
- **Cause.** The log checks the limit after each operation, and the offered item moved first.
- **Fix.** A full side gives first.
- **Still open.** Two full holders. A temporary third holder would add transfers to the history that returns would
  follow.
- **Test.** `TradeTest.EitherSideOfASwapMayBeFull`.
- **Cost.** None.

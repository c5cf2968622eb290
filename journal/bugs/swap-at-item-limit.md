# A full holder could not accept a swap

- **Found by** an independent model tester.
- **Symptom.** A player with 4,096 items got `RESULT_LIMIT_EXCEEDED` for a trade of one item for one.
- **Cause.** The log checks the limit after each operation, and the offered item moved first.
- **Fix.** A full side gives first.
- **Two full holders.** The first move sets `MoveItem.is_exchange`, with which the log admits one excess item, and the rule checks
  the final count. A temporary third holder was rejected: it would add transfers to the history that returns would follow.
- **Regression.** That change let a full partner give first only a whole stack, although a part makes room in its stack. An independent
  model tester of the script fixes showed it with `fixed/game_rules/full_partner_cannot_trade_units.js`. A full partner now gives first unless that is refused.
- **Tests.** `TradeTest.EitherSideOfASwapMayBeFull`, `FullHoldersSwapButGainNoItem` and `fixed/game_rules/swap_refused_at_item_limit.js`, which failed before.
- **Cost.** One record field.

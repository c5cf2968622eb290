# A frozen player's offer could be accepted

- **Found by** an independent model tester who followed earlier leads.
- **Symptom.** An accomplice accepted an earlier offer after the freeze, and got all the cash.
- **Cause.** Only the actor's restraint was checked.
- **Fix.** `accept_trade` also checks the offerer. The offer stays until it expires.
- **Test.** `TradeTest.OfferOfARestrainedCharacterCannotBeAccepted`.
- **Cost.** None.

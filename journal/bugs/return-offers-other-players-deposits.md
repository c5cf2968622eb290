# The return dialog offered other players' deposits

- **Found by** a model tester in a browser.
- **Symptom.** A stored 9 sandwiches, B stored 1, and a thief took 10. B's dialog proposed 10.
- **Cause.** The proposal was the traced count of the withdrawal, whoever had stored the goods.
- **Fix.** The preview's `suggested_count` is at most the player's net deposit if others have stored such goods, and a
  warning states the difference. Staff can still enter more, since players also deposit for each other.
- **Test.** `ReturnConfirmationTest.SuggestsAtMostTheNetDepositInASharedStash`,
  `fixed/returns/dialog_offers_deposits_of_others.js`.

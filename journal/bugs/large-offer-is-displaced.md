# Other players could remove a sender's only offer

- **Found by** an independent model tester of the fixes of scripts and rules.
- **Symptom.** Offers of bags with 28 items removed that of a bag with 30.
- **Cause.** A regression of [displacing the largest share](accomplices-fill-offer-slots.md), which one offer can have.
- **Fix.** A sender's only offer is never displaced. So that three large ones can't then block everybody, an only offer
  of up to 128 bytes is exempt from the recipient's byte limit.
- **Test.** `tests/system/reproductions/fixed/game_rules/large_offer_is_displaced.js`, which failed before.
  `TradeTest.LargeOnlyOffersAreNotDisplacedAndBlockNoSmallOne` covers the exemption.
- **Cost.** Offers can take 15 KiB of the controller section instead of 7. A larger offer is refused at the limit, as in
  0.3.0.

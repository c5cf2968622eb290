# Strangers could block a recipient's offers, and declining freed nothing

- **Found by** an independent model tester; it is the rest of [three large offers block other senders](large-offers-block-other-senders.md).
- **Symptom.** After three accounts had made one large offer each, an offer above 1 KiB got `limit_exceeded`. More accounts blocked smaller ones.
- **Cause.** A sender's only offer is [never displaced](large-offer-is-displaced.md), and the recipient could not remove one.
- **Fix.** With bounded room, some rule must choose between senders, and any rule by size or age serves the strangers as well as a real
  trader. So the recipient chooses: `decline_trade` removes an offer, and that sender's later offers give way to every sender that has not
  been declined. Accepting one of its offers ends that. Offers may also take 34 KiB instead of 18, so a few accounts need no decline.
- **Rejected.** A decline that only removes the offer: its sender refills the room at once. Refusing a declined sender would end haggling.
- **Tests.** `TradeTest.DeclinedSendersCannotBlockAnOfferAgain`, `fixed/game_rules/large_offers_block_large_offer.js`.
  `LargeOnlyOffersAreNotDisplacedAndBlockNoSmallOne` required the refusal, and now requires the admission of a larger offer.
- **Cost.** Under rules version 6 the log accepts a controller section of 64 KiB. A character remembers 64 declined senders, so the
  recipient of more than 64 strangers has to decline again.

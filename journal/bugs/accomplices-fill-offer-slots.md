# Eight accounts could block all offers to a player

- **Found by** a model review of the documented caveats.
- **Symptom.** With 8 offers each they filled the 64 slots, and every other offer was refused.
- **Cause.** A full recipient refused, so that nobody could [remove another's offer](../trade-consent.md).
- **Fix.** A new offer displaces the oldest one of the sender with the largest share of the count or the bytes, but
  only if that share exceeds its own sender's. Blocking a small offer now takes 64 accounts in reach.
- **Test.** `TradeTest.OfferToAFullRecipientDisplacesOneOfTheLargestSender`.
- **Cost.** A few accounts with large offers can still block a larger one. They could also [displace it](large-offer-is-displaced.md).

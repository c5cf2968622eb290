# Three large offers block other senders

- **Found by** an independent model tester of [the protection of a sender's only offer](large-offer-is-displaced.md).
- **Symptom.** After three accounts had made one large offer each, an offer of a bag with three rings got `limit_exceeded`, as in 0.3.0.
- **Cause.** `add_offer` never displaced an only offer, and exempted only 128 bytes from the recipient's limit.
- **Partial fix.** An only offer also gets a quarter of the unreserved rest of 18 KiB, which is what the controller section has left.
  After three large offers that is about 1 KiB, and each further account can reduce it by a quarter.
- **Still open.** Admitting 64 offers of 3 KiB needs 192 KiB, which every change of the section would write to the log and send to the
  victim. With less, some offer is refused or displaced, and displacing only offers let other players remove one.
- **Tests.** In `tests/reproductions`, `fixed/game_rules/large_offers_block_other_senders.js` failed before, and [the rest was fixed later](strangers-block-trade-offers.md).
- **Cost.** Offers can take 18 KiB instead of 15.

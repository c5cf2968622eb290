# Three large offers block other senders

- **Found by** an independent model tester of [the protection of a sender's only offer](large-offer-is-displaced.md).
- **Symptom.** After three accounts had made one large offer each, an offer of a bag with three rings got `limit_exceeded`, as in 0.3.0.
- **Cause.** `add_offer` never displaces an only offer, and exempts only 128 bytes from the recipient's limit.
- **Open.** `docs/limits.md` states the rule. The earlier attempt, displacing only offers too, let other players remove one.
- **Test.** `tests/reproductions/open/large_offers_block_other_senders.js`.

# A pending trade offer keeps a field that an edit has hidden

- **Found by** reading, and reproduced by a model developer.
- **Cause.** The offer holds a copy of the item's public state, which no migration visits.
- **State.** Open, without an attempt. The copy ends with the offer.
- **Test.** `open/trade_offer_keeps_hidden_field.js`.
- **Sequel.** [The completion point of `apply`](../edit-completion.md) resolved it.

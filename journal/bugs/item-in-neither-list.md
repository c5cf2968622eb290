# An item was in neither the inventory nor the inspection

**Found by** an independent model tester, once, on four shards after a leader's failure. Both lists were marked as complete. That record was not kept, so it is not
confirmed that this was its cause.

**Cause.** The character or the holder had crossed a border, and the feed of its former shard was late. The other feed already had the exchange.

**Fix.** After a change of either list, the inspection is incomplete until both copies are from one feed, or both feeds have answered a later probe and still have them.
An inspection across a border is thus incomplete for a round trip after each change.

**Tests.** `BorderInspectionTest`.

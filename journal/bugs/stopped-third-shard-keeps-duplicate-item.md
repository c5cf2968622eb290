# An unrelated shard's outage delays the discarding of duplicate items

**Found by** an independent model tester of the events and of forced recovery.

**How it showed.** A shard lost the sending of an item, and recovered while a third shard was down. The sender passed its
copy on 15 s later. Both copies stayed, and the recipient's login had no result.

**Cause**, from reading the code. `can_discard_items` needs the second pass, which needs every shard's first listing.

**Fix.** Items are discarded once their own shard has completed one listing. While the first pass is incomplete, each shard
that has answered repeats its listing once. The two complete passes still precede `FinishReconciliation`.

**Cost.** At most one more listing per shard and recovery. An outdated root in the stopped shard no longer prevents discards.

**Test.** `fixed/stopped_third_shard_keeps_duplicate_item.js`.

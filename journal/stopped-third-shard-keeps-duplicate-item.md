# An unrelated shard's outage delays the discarding of duplicate items

**Found by** an independent model tester of the events and of forced recovery.

**How it showed.** A shard lost the sending of an item, and recovered while a third shard was down. The sender passed its
copy on 15 s later. Both copies stayed, and the recipient's login had no result.

**Cause**, from reading the code. `can_discard_items` needs the second pass, which needs every shard's first listing.

**Still open**, without an attempt for lack of time: `open/stopped_third_shard_keeps_duplicate_item.js`.

# A view lacks an arriving object without the incomplete flag

This bug is open.

**Found by** an independent model tester of the fix. While the links between two districts were cut, a crate that was teleported to 7 m from a player stayed out of its view, in frames without `is_view_incomplete`.

**Cause.** Only the distant source has the sealed object, and the gateway has no link to it. The destination knows nothing of it before the import.

**Not attempted.** The destination could report that it has no contact with some shard, but that would mark every view in the city during any district's outage. A gateway could also follow the outboxes of all shards.

**Test.** `open/clients/arriving_object_lacks_incomplete_flag`.

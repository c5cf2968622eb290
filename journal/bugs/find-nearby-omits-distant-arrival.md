# find_nearby omitted an object that a distant shard had sent

**Found by** independent model testers, of the client record and of known bugs. With the links between two shards cut, a search
answered without a prop whose teleport was confirmed 2 s earlier, and without a placement that `find_by_key` had found.

**Cause.** A node read only the shards within 256 m of the search. Any shard may have an object for that area in its outbox.

**Fix.** A search subscribes to its cells in every shard, whose feeds include their outboxes.

**Tests.** `fixed/handlers/search_omits_teleported_object` and `k17_search_omits_new_placement`.

**Cost.** Every search waits while any district is down, as a query does, but it delays no other timer or message. A node
whose scripts search keeps a link to every shard. The wait can't be avoided: a teleport is confirmed without the
destination, so only its source knows of it.

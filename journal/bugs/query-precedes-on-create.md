# A query showed objects as they were before their on_create

**Found by** an independent model tester who followed other testers' leads. A query right after a creation had the default
values, and a dormant placement kept them until a handler fetched it.

**Cause.** Queries waited for migrations, but the log doesn't know which types have an `on_create`.

**Fix.** The query says so. Each leader then tracks that type's uninitialized objects, wakes them, and reads once those that
existed at the query's barrier have run it. It omits later ones, so continual creations starve no query. The query of an
`on_create` waits for none, because two could wait for each other.

**Tests.** `HandlerConsistencyTest`, `fixed/on_create/query_precedes_on_create` and
`query_misses_on_create_of_placement`.

**Rejected.** A further index key for each uninitialized object: every object of a type without the handler would have one.

**Cost.** The first such query of a leadership or a definition waits for a scan of the type's index. After an import
or a new `on_create`, it also waits until the dormant objects have woken, at about 3,000 per second and shard.

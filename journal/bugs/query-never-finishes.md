# A query that depended on a position, a new id or the time never finished

**Found by** independent model testers, of scripts and by reading the code. At a round trip of 60 ms, an action that queried
around its walking actor, or for a plate derived from a new id, ended as `unavailable`. At 100 ms, the expiry timer of the
manual never deleted its 60 records.

**Cause.** Each rerun asked another query. The time was held for 2 s only, and the short run after its renewal replaced
the pinned objects, which then became dormant.

**Fix.** Poses, world fields, search results and new ids are held like the time. The age limit doubles at each renewal,
and the job keeps its pins ([design](../waiting-handlers.md)).

**Tests.** `HandlerConsistencyTest`, and in `fixed/handlers/`: `query_of_moving_actor_never_finishes`,
`query_with_new_id_never_finishes` and `expiry_timer_never_finishes`.

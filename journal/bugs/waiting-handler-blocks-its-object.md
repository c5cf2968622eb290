# One waiting handler stopped its object's timers, messages and damage

**Found by** independent model testers. During a district's outage, a player whose `on_login` listed the online players took
no damage, and a `find_nearby` near that district stopped its object's other timers and messages.

**Cause.** A root had one background job, and ran nothing else while that waited.

**Fix.** Only `on_create` delays the other handlers, and a login or zone change the later ones ([design](../waiting-handlers.md)).

**Tests.** In `fixed/handlers/`: `waiting_query_makes_player_invulnerable`, `search_blocks_other_timers` and
`search_in_message_blocks_handlers`.

**Not fixed.** A timer still waits for its object's `on_create`, if that searches near a stopped district. The manual
promises that `on_create` precedes every other handler, and that a search omits no object. Running the timer first breaks
the former, and answering without the district breaks the latter.

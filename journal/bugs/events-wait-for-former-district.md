# Events waited 3 s for a former district that they did not need

**Found by** an independent model tester of the fixes to views, as a regression of [an earlier fix](area-events-judged-by-present-position.md).

**Cause.** The start of a character's trail never rose, so each later request followed it into a stopped shard.

**Fix.** A new request keeps the earlier start only if a caller needed it in the last second. Always raising it
would let a player and its spectator replace each other's trail before either had read it.

**Test.** `tests/system/reproductions/fixed/events/events_wait_for_former_district.js`.

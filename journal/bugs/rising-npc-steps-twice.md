# An NPC below the floor stepped twice in one slot

- **Found by:** a sweep of the simulator, with seed 8003954 at e236af6b.
- **Symptom:** The log rejected a batch with `VERDICT_STALE_TICK`, which ends the node's session. Nothing was lost.
- **Cause:** A body that rises to a raised floor is listed for one more step, which stops it. That list ignored the early step that a free NPC had already taken.
- **Wrong guess:** the longer catch-up of NPCs, and then the test of a parked group's members. The NPC's height in the last checkpoint showed the cause.
- **Fix:** The list skips a root that has stepped early.
- **Test:** `LevelMovementTest.NpcThatRisesToTheFloorStepsOncePerSlot`. The seed passes with only this change.

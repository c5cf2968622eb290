# An NPC below the floor stepped twice in one slot

- **Found by:** a sweep of the simulator, with seed 8003954 at e236af6b.
- **Symptom:** The log rejected a batch with `VERDICT_STALE_TICK`, which ends the node's session. Nothing was lost.
- **Cause:** A body that rises to a raised floor is listed for one more step, which stops it. That list ignored the early step that a free NPC had already taken.
- **Wrong guess:** the longer catch-up of NPCs, and then the test of a parked group's members. The NPC's height in the last checkpoint showed the cause.
- **Fix:** The list skips a root that has stepped early.
- **Test:** `LevelMovementTest.NpcThatRisesToTheFloorStepsOncePerSlot`. The seed passes with only this change.

## The long audit

The long audit of seed 61 had four batches with `VERDICT_STALE_TICK` at 6e488811, whose only difference in `src/` from release 0.6.0 is this fix. Its logs were gone.

- A reading of the writer's ticks found no other way to two rows in one tick. At first the rise seemed impossible too, because the audit's city has no raised floor.
- The same seed at 0.6.0 had no such verdict in about 110,000 records, but a checkpoint had a pedestrian at z = -7 quanta. The wanderers of the demo's level dip up to 23 mm
  below the ground at the foot of a ramp, and then rise. A replay of the heights found 13 such rises of NPCs and vehicles in that run.
- With only this fix reverted, the same seed had three such verdicts, for objects in the same range of ids, and with the object's tick equal to the batch's.

The audit had only counted the verdict, and now fails on it.

# A deferred first frame lacked the objects around its character

- **Found by:** a sweep of the simulator, seed 5103475, on two shards.
- **Symptom:** The first frame after a switch lacked an object 9 m away, which entered 12 ms later.
- **Cause:** The gateway checked the view's cells only at the join. That one completed while the feeds were stalled, and the first frame then waited 1 s for the character's state. It arrived with a teleport, and the frame was sent before the new cells were answered.
- **Fix:** The first frame repeats the join's check of the cells and feeds.
- **Test:** `DistrictTest.DeferredFirstFrameWaitsForTheCellsOfATeleport`.
- **Cost:** Such a first frame waits one more round trip to the log.

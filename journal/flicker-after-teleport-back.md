# Objects flickered after a teleport back

- **Found by:** the simulator's view audit, which then exempted the second after a teleport. A model reviewer removed the exemption, and seed 14079 failed.
- **Symptom:** On one shard, after a teleport away and back within a gateway's round trip to the log, objects entered the view, left it and entered again.
- **Cause:** The mirror still had them, and the answer to the unsubscription then removed them. With several shards, the merging store retains such objects.
- **Fix:** An object enters a view only while its cell or its holder topic is answered. The audit has no exemption for teleports; it compares by tick, since one commit can save several versions at the same time.
- **Test:** `ViewTest.ObjectDoesNotFlickerAfterATeleportBackDuringTheUnsubscription`.
- **Cost:** On one shard, a pass over the view's blocks per frame, and a lookup per entry. Not measured.
- **Still open:** After a teleport, an object in an answered cell can enter the view, and then move into a cell that is still unanswered (seed 22229, `ViewTest.KnownDefectObjectFlickersIfItEntersAnUnansweredCellAfterATeleport`). Extending the fix to several shards did not help. Not tried: no entries until all cells of the new view are answered.

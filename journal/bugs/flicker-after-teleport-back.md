# Objects flickered after a teleport back

One rule has since [replaced both fixes](rare-view-removals.md), and removed the limit below.

- **Found by:** the simulator's view audit, which then exempted the second after a teleport. A model reviewer removed the exemption, and seed 14079 failed.
- **Symptom:** On one shard, after a teleport away and back within a gateway's round trip to the log, objects entered the view, left it and entered again.
- **Cause:** The mirror still had them, and the answer to the unsubscription then removed them. With several shards, the merging store retains such objects.
- **Fix:** An object enters a view only while its cell or its holder topic is answered. The audit has no exemption for teleports; it compares by tick, since one commit can save several versions at the same time.
- **Test:** `ViewTest.ObjectDoesNotFlickerAfterATeleportBackDuringTheUnsubscription`.
- **Cost:** On one shard, a pass over the view's blocks per frame, and a lookup per entry. Not measured.

## A move into an unanswered cell

- **Found by:** the simulator, seed 22229.
- **Cause:** After a teleport, an object of an answered cell entered the view. It had moved into a cell that was still unanswered, which its feed reports as a removal.
- **Fix:** With several shards, the store retains a removed root if a cell next to it is unanswered, and a `LocateRequest` decides. With one shard, which has no such search, nothing enters a view between a teleport (over 24 m) and the answers for its cells.
- **Rejected:** Withholding entries with several shards. It either hides a stopped district's objects, or exempts a stalled feed and flickers when that resumes. Withholding while any cell is unanswered could starve a fast view.
- **Tests:** `ViewTest.ObjectDoesNotFlickerIfItEntersAnUnansweredCellAfterATeleport`, `DistrictTest.OnlyADeletedObjectLeavesTheViewBesideAnUnansweredCell`.
- **Cost:** One round trip to the log for those removals and entries, and nine lookups per removed root. Not measured.
- **Limit:** With several shards, an object that is itself teleported past the adjacent cells in that round trip leaves the view, and enters at its destination with the answer.

# A first frame lacked a root in transit

- **Found by:** the simulator, seed 501349, with a paused gateway and a cut link between two shards.
- **Cause:** The gateway dropped a sealed root if its cell had no reference. A session that added the cell again before the next flush got no snapshot, and so lacked the root until its import.
- **Fix:** A cell counts as subscribed until its removal is flushed.
- **Test:** `FeedPositionsTest.ViewHasARootThatWasSealedWhileItsCellHadNoReference`.
- **Cost:** Such a root stays in the mirror for up to 150 ms longer.

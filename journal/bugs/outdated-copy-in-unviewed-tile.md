# An outdated copy in an unviewed tile was not withheld

- **Found by:** a sweep of the simulator, seed 5001376 at 1a512c67, on two shards.
- **Symptom:** A frame showed one member of a sealed group six ticks after the other. A removed object could also enter a view with its last move.
- **Cause:** A round listed only the outdated copies in tiles that some view already had. The member's last step took it into an empty tile, which the same frame then added. So only its partner was frozen.
- **Fix:** A round lists every visible outdated copy, and each view selects them by distance.
- **Test:** `OutdatedCopyTest.CopyInAnUnviewedTileNeitherEntersNorMoves`.
- **Cost:** Two distances per frame for each further copy. Not measured.

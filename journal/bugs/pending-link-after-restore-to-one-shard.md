# A restore to one shard never completed a pending link

- **Found by:** a sweep of `ScriptFuzzTest.ReshardedCityFinishesItsWork`, seed 164 of 200.
- **Symptom:** After a restore with `--shard-count 1`, a coupling that a script had saved with a borrowed object never took effect. The two roots moved apart. A later restore to several shards then locked both for good, because they were too far apart to meet.
- **Cause:** To spare the parsing of every adopted root, a node looked for pending links only in a city with districts.
- **Fix:** It also looks for them if the city has retired shards.
- **Test:** `LostLinkTest.PendingLinkIsCompletedAfterARestoreToOneShard`.

# A gateway switch removed the objects of a silent shard

- **Found by** the checker: five of six runs of `target_collapse_half.toml` and `target_collapse_quarter.toml` violated P23.
- **Cause.** The first frame after a switch replaces the view. The new gateway withholds a shard that has not answered it since the switch, because the client may have seen newer copies.
  The client took their absence for a removal.
- **Fix.** Frames name the districts of those shards in `withheld_areas`, and the client keeps its own copies there.
- **Rejected.** A first frame that waits for every shard would stall a client whose neighbouring district is down. Keeping every absent object while the view is incomplete would keep deleted objects of
  healthy districts for as long as any district is stopped.
- **Limit.** The client knows no object's shard, so the area is the district plus 32 m. An object of the silent shard beyond that is still removed. One of a healthy shard within it
  stays if it vanishes during the switch itself, until the silent shard answers.
- **Regression.** The first version kept an object whose link named one that the new gateway showed elsewhere. A random run reported that as P11.
- **Tests.** `DistrictTest.SwitchKeepsTheObjectsOfASilentShardUntilItAnswers`, and one of the TypeScript decoder.

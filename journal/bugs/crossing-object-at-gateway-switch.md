# A first frame omitted an object that was crossing a border

**Found by** a model developer reading the code ([missing-updates.md](missing-updates.md)); an independent model
tester of known bugs reproduced it. With 300 crossing vehicles, 2 to 7 left the view after one of 4 to 47
kills of the active gateway.

**Cause.** Between its seal and its import a group was in no snapshot. Where the gateway did have a sealed
copy, it guessed from four timestamps and a 100 ms wait whether the client might have seen a later state.

**Fix.** Three rules replace those guesses.

1. A cell's snapshot has the roots of the outbox that were sealed in it, and a seal is also sent to the
   subscribers of the new cell.
2. A departure has the group's sequence, and each feed reports the sequences that its shard has imported. A
   sealed copy enters a view only if the destination's feed is current and lacks the import. That also
   holds after a deletion, which removes the tombstone.
3. A snapshot that follows the release lacks the group, but the release follows the import. So a view
   starts once each of its shards has answered a probe that follows all snapshots.

| Alternative to rule 3 | Why it was not built |
|---|---|
| Wait until the destination's imports cover the source's releases | It saves the round trip, but never ends if a forced recovery has lost an import. |

**Tests.** `SwitchInTransitTest`, `FeedPositionsTest`, and
`DistrictFeedTest.SealedRootIsReportedInItsNewCellUntilTheRelease`. Three tests of the removed waits and
timestamps went with them.

**Cost.** One more round trip before a first frame near a border. Each import sends every subscriber a
small update. A subscription that adds cells scans the outbox. `FeedUpdate` has two new fields.

**Not traced.** One run of `borders.toml` had lost two objects at 240 m without a fault. A planned switch
during the crossing of a vehicle and its rider would explain it, but the run's record was not examined. The likelier cause is
[a false alarm](double-teleport-false-alarm.md).

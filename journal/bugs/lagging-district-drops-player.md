# A district that still copied a level dropped an arriving player

- **Found by** an independent model tester of the earlier fixes.
- **Symptom.** A player on a new bridge crossed a border, and fell off it. On a raised ground, the player ended under it
  for good.
- **Cause.** Nothing told the destination that the position belonged to a later level.
- **Fix.** A teleport, and a handoff to another shard, save the definition's version and the level's digest in the
  steering root. A district with an earlier version and another digest does not move the group until it has that
  version. The digest keeps an edit of scripts from stopping anybody. Shard 0 saves each definition first, so it ignores
  a later version, which a forced recovery has lost.
- **Replaced.** A player who arrived below the floor used to wait 64 s for a deeper level. That guess is gone.
- **Cost.** One transaction for each root that changes districts, once per edit, in an instance with a level. The player
  stands still during the copy, and for as long as shard 0 is down if the copy is incomplete: a step on the former level
  can't be undone.
- **Tests.** `fixed/world_edits/lagging_district_drops_arriving_player.js` and `TerrainVersionTest`.
- **Gaps of the fix.** An independent model tester found three: the driver of a waiting car fell when getting out, a
  teleport in the lagging district overwrote the version, and a new character had none. A member that leaves its group
  now inherits the version, no district lowers it, and an edit of a level puts it into the state of new characters.
  `TerrainVersionTest` has the first two, and `ChangePlannerTest.NewCharactersAwaitOnlyTheLatestEditOfALevel` the last.
- **A bug of the fix.** That tester also found that a player waited for good if shard 0 had lost the edit.
  `restore --from-replicas` ends that wait; see [the lost edit](repair-awaits-lost-edit.md).

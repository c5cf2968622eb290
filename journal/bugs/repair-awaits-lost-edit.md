# A player waited for an edit that a forced recovery had lost

- **Found by** an independent model tester of the level edits, and then by reading that fix.
- **Symptom.** After `restore --from-replicas`, a player could not move, or finish a key claim, until the next `apply`.
- **Cause.** An object that leaves shard 0 names the version of the level and of the scripts that it needs. If shard 0
  loses that edit before any shard has copied it, the version never arrives.
- **Failed attempt.** The first fix cleared the level's version in each root. It missed the versions of scripts, in
  objects and messages, and the copies in loans.
- **Wrong guess.** We expected the same wait after a forced recovery without a restore. But the edit precedes the
  object's departure in shard 0's log, so its loss is always a gap, and the shard stays fenced.
- **Fix.** If shard 0 has a gap, the repair raises the definition's version by 10,000, which ends every such wait.
- **Tests.** `ForcedRecoveryTest.PlayerAwaitsNoLostEditAfterARepair`, which also asserts the fence, and
  `fixed/world_edits/lost_level_edit_stops_player.js`.
- **Cost.** The version no longer counts the edits.

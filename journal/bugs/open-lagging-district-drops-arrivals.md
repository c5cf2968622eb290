# A district that still copies a level drops arriving players (open)

- **Found by** an independent model tester of the fix for [level edits](level-edit-mixes-two-levels.md).
- **Symptom.** A player walked on a new bridge into a district whose shard had not yet copied the level, and fell off it.
  With a raised ground, the player ended under it.
- **Cause.** A root waits only for its node's own definition. An imported group doesn't say on which level it stood.
- **Rejected.** Postponing imports during the copy would stall payments and loans, and without end if shard 0 fails
  meanwhile. Telling the nodes that a copy is pending would stop every login and handoff in the district as well.
  `ScriptState.definition_version` also rises with edits of scripts alone.
- **Proposed.** Save with each stepped group the definition version at which its level last changed, and give that to
  `MovementSystem::require_terrain`. It would replace the delay of the lift, and could identify an offline character above
  which an edit has raised the ground.
- **Tests.** `open/game/lagging_district_drops_arriving_player.js`.

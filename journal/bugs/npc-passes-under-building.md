# NPCs walked under buildings

- **Found by** an independent model tester of the game's rules.
- **Symptom.** Where a level's ground was 2 cm below z = 0, wandering NPCs walked through a building.
- **Cause.** An NPC tests buildings with a point at its feet, and a building starts at z = 0.
- **Fix.** On a level, a building also blocks feet that are less than the height of a body below it.
- **Tests.** `fixed/game_rules/wandering_npc_passes_under_building.js`.

# An NPC moved away from a waypoint 600 km distant

- **Found by** an independent model tester of the game rules.
- **Cause.** The offset overflowed 32 bits.
- **Fix.** It aims at a point at most 500 km along the line.
- **Tests.** `tests/system/reproductions/fixed/game_rules/distant_waypoint_reverses_npc.js`.
- **Cost.** None.

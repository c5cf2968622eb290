# An NPC dropped an unobstructed waypoint

- **Found by** an independent model tester of the game rules.
- **Cause.** It turned up to one step early, and the next leg then hit a building.
- **Fix.** It cuts a corner only if the path from there is clear.
- **Tests.** `tests/system/reproductions/fixed/game_rules/npc_drops_unobstructed_waypoint.js`.
- **Cost.** One path query for each explicit waypoint.

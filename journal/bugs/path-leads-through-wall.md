# An NPC's path led through a wall

- **Found by** an independent model tester of the game's rules.
- **Symptom.** Three ways: an NPC stood beside a thin wall or in a tiny cell; a script in another district gave a path
  to a walking NPC; an escort dropped a waypoint because its prisoner touched a building.
- **Cause.** An NPC on a path tests no collisions, which is right only while it is on that path. The start was moved to
  the nearest walkable point without a ray, a borrowed NPC kept walking after the lend, and a dropped waypoint left the
  route marked as a path.
- **Fix.** The start must be visible from the NPC. A new path for a borrowed NPC asks for a loan that stops it. A group
  that leaves its path tests collisions from then on.
- **Tests.** `fixed/game_rules/path_starts_behind_wall.js` and `fixed/game_rules/distant_path_leads_through_wall.js` and
  `fixed/game_rules/escort_drops_path_through_wall.js`.
- **Cost.** `set_destination` from another district takes a second loan. An escort whose prisoner is blocked may stop
  before its destination.

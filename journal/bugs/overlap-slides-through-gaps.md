# A body that overlapped a surface passed gaps and roofs

- **Found by** an independent model tester of the game's rules.
- **Symptom.** After a door closed 5 cm from a player, its reports slid along the door and through a gap of 2 cm.
  Another player crawled under a sloping roof by reports, walked on by a move, and reported a position on top of it.
- **Cause.** While a body overlapped anything, moves and reports tested only a ray, at different heights, and for any
  number of steps.
- **Fix.** Both use `LocalGeometry::can_move_core`. The core enters no surface, and one that is in a surface must gain
  distance from it. Merely keeping the distance was rejected: a player who picks a spot 5 mm from where the door will be
  could still slide into the gap.
- **Tests.** `fixed/game_rules/report_passes_beside_locked_door.js` and
  `fixed/game_rules/mixed_moves_pass_through_roof.js`.

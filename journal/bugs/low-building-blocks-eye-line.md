# On a level, a low building obstructs a clear line from the eye

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A player on a building of 0.4 m can't grapple one on the street. The same box in the level's mesh allows it.
- **Cause.** `ObstacleMap::is_line_obstructed` also tests the line between the feet against the buildings and doors.
- **Open.** No fix was attempted. The checker has the same rule, and would have to change too.
- **Test.** `open/scripts/low_building_blocks_eye_line`.

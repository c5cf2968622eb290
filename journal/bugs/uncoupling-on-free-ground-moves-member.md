# A member that left its group on free ground moved to the steering member

- **Found by:** a sweep of the simulator. Seeds 8000188, 8000601, 8002281 and 8002435 failed at ee7b0b4e, 4 of the 357 with a level. An independent model tester found the same cause in a refused `mount` behind a hump.
- **Symptom:** A `dismount` or a `release` moved its player by up to 140 m, with no obstacle in between.
- **Causes:** Two cases counted as a wall. The search for a way had 5,000 triangle tests, whatever its length; free ways of 18 to 140 m took up to 24,000.
  And while a node loaded an instance's first level, the definition had a level and the terrain had none.
- **Fix:** The budget grows with the distance. A node without the first level keeps the rules of a flat world, like its steps do.
- **Tests:** `LevelMovementTest.RiderOfADistantTrailerOnFreeGroundStaysThere` and `RiderOfATrailerStaysThereWhileTheFirstLevelLoads`, and `tests/system/reproductions/fixed/game_rules/hump_prevents_mount_of_distant_trailer.js`.
- **Cost:** Beside a dense mesh, each rider of a distant trailer may take up to 105,000 tests.

# A level edit dropped players and placements under the ground

- **Found by** an independent model tester of the game's rules.
- **Symptom.** After an edit that added a tunnel, a player stood at its depth, under the ground, for good. A car that an
  edit placed on its new ground fell through it, and placed NPCs left their closed yard.
- **Cause.** A node built its terrain from the new definition at once, but with the former triangles until it had loaded
  the new ones. The log also grants an edit's placements at once, and the node stepped them.
- **Fix.** The terrain is replaced whole, once its triangles are loaded. A root that is adopted, created or teleported
  before then stands still. So does a placement that reaches its district before its definition does.
- **Rejected.** Stopping every body during the load is simpler, but a large level takes seconds, after which every game
  with its own physics would get corrections.
- **Tests.** `LevelMovementTest.BodiesStayOnTheFormerFloorWhileADeeperLevelLoads`,
  `LevelMovementTest.BodyThatArrivesDuringALoadWaitsForTheLevel` and
  `LevelTest.PlacementsInEveryDistrictWaitForTheirLevel`.
- **Cost.** A player who changes nodes during a load stands still for the rest of it.

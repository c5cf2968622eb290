# A raised floor trapped the bodies below it

- **Found by** an independent model tester of the game's rules.
- **Symptom.** After an edit filled a pit, a player who had logged out there could not move. After the removal of a
  level, a player stayed at z = -0.3, and walked under buildings. A spawn point below a raised floor made every `respawn`
  fail.
- **Cause.** Nothing restored the invariant that a body is above its instance's floor. The capsule's lift was rejected
  because it crossed the ground, and `teleport` refuses a position below the floor.
- **Fix.** A group whose steering root is below the floor spends one step on rising to it, with or without a level.
  `respawn` raises the spawn point likewise.
- **Rejected.** Lifting a body onto whatever surface is above it. Nothing saved distinguishes it from a body under a
  bridge, or from one that has flown under a locked room.
- **Tests.** `LevelMovementTest.RaisedFloorLiftsTheBodiesBelowIt` and `HealthTest.SpawnPointBelowTheFloorRespawnsOnIt`.
- **A bug of the fix.** An independent model tester found that a player who walked through a new tunnel into a district
  that still copied the level was lifted to the street. A wait of 64 s below the floor hid that, until [a saved
  version](lagging-district-drops-player.md) replaced it.
- **The same kind.** That tester also found that a portal whose destination was below a raised floor refused every
  `enter`. It shares `teleport_above_floor` with `respawn`, and `DoorsTest.PortalWithADestinationBelowTheFloorLeadsOntoIt`
  shows it.

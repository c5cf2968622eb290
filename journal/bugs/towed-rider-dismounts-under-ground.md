# The rider of a trailer dismounted under the road

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A truck towed a car downhill. The car's rider got out, and fell 9 m under the road for good.
- **Cause.** The test for a wall started at the direct parent, which has the rider's own position. It also ignored
  doors, so a trailer could take a rider through a locked one.
- **Fix.** The test starts at the steering root, which alone has collided, and sweeps a body's core past the level, the
  buildings and the closed doors.
- **What failed.** The first fix kept the ray. `ClosedRoomTest` then left a room: a ray ignores a door that contains its
  end, and the rider walked out of that door on the other side.
- **Test.** `LevelMovementTest.RiderOfATrailerLeavesItNeitherInsideTheRampNorAtADoor`.
- **A bug of the fix.** An independent model tester found that a player whom a script had coupled to a prop was moved
  to it through a closed door. A root that can't steer now gathers nobody, as
  `LevelMovementTest.PlayerWhoLeavesAFixedObjectPassesNoDoor` shows. A root that can steer counts as having moved,
  because nothing saved tells otherwise.
- **Another one.** That tester also entered a closed garage by mounting and leaving a trailer whose truck was inside.
  `mount` now refuses a vehicle that is cut off from its steering root, as
  `LevelMovementTest.NobodyMountsATrailerWhoseVehicleIsBehindAClosedDoor` shows.
- **A third** was [a door that closes on a parked group](uncoupled-player-passes-closed-door.md).

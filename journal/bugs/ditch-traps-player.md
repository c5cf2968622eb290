# A shallow ditch trapped a player

- **Found by** an independent model tester of the game's rules.
- **Symptom.** No run or jump left a V-shaped ditch of 0.8 m with banks of 50°.
- **Cause.** A wedged body rested, but only walkable ground allowed a jump.
- **Fix.** `LocalGeometry::is_wedged` casts eight rays, and finds a wedge if no direction leads down by over 45°. The
  capsule and the validator both take that as a base for a jump.
- **Rejected.** Allowing a jump whenever the capsule can't sink is simpler, but a report can press the feet into any
  steep slope, which a cheater would then climb.
- **Tests.** `CapsuleControllerTest.BodyJumpsOutOfADitchWithSteepBanks` and
  `PoseValidatorTest.BodyMayJumpFromTheBedOfADitchButClimbsNoGully`.

# A dismount multiplied the rider's speed

- **Found by** an independent model tester of the game's rules.
- **Symptom.** The rider of a bicycle with a limit of 10 m/s covered 116 m in 2 s.
- **Cause.** The momentum was the last step's displacement. On a level that may be 0.3 s of travel, or a fall.
- **Fix.** `get_limited_velocity` bounds a step by the speed limit of the group's steering root.
- **Test.** `LevelMovementTest.MomentumIsWithinTheSpeedLimitOfTheVehicle`.

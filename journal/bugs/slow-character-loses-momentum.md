# A slow character lost its momentum

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A character with a limit of 3 m/s left a car at 7.5 m/s, and continued at 3 m/s.
- **Cause.** `start_momentum` compared the speed with the default limit of 8 m/s.
- **Fix.** The rules and the movement share `get_speed_limit`.
- **Test.** `LevelMovementTest.SlowCharacterKeepsItsMomentum`.

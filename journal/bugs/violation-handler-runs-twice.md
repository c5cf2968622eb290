# `on_movement_violation` ran twice within a second

- **Found by** an independent model tester of the game's rules.
- **Symptom.** Refusals within 0.4 s called it twice.
- **Cause.** The saved delay counts the beginnings of seconds, and one of those may be a step away.
- **Fix.** The delay is two beginnings, unless the violation is in the first slot of a second. Constant refusals thus
  still call it once per second.
- **Test.** `LevelMovementTest.RefusalsWithinOneSecondAreOneViolation`.

# An aircraft hovered after its pilot's incapacitation

- **Found by** an independent model tester of the game's rules.
- **Symptom.** It stayed in the air until a takeover.
- **Cause.** The vehicle's cached resting state depended on its driver, but only the driver's cache was discarded.
- **Fix.** A body that flies never counts as resting.
- **Test.** `LevelMovementTest.HoveringVehicleFallsWhenItsDriverIsIncapacitated`.

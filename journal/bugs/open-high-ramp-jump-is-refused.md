# A reported ramp jump is refused 64 m above the ramp

- **Found by:** an independent model tester, from another's lead.
- **Symptom:** A ballistic jump with a climb rate of over about 35 m/s is corrected.
- **Cause:** `BodyState::height_margin` has 12 bits of 1/64 m.
- **Not attempted:** The saved body has one spare bit, and a wider margin changes the encoding of stored steps.
- **Test:** `LevelMovementTest.KnownDefectRampJumpIsRefused64MetersAboveTheRamp`.

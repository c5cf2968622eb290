# A jump off a short ramp was refused

- **Found by** an independent model tester of the game's rules.
- **Symptom.** The exact ballistic flight off a ramp of 3 m, at 40 m/s, was `too_high`.
- **Cause.** The launch speed was limited by the rise of the last step on the ground, which had begun before the ramp.
  At higher speeds no report lies on the ramp at all.
- **Fix.** The validator samples the ground under a vehicle's rising step every 25 cm. A slope of 75 cm launches the
  vehicle, and a kerb's bevel does not.
- **Cost.** About ten rays for each rising step of a fast, reporting vehicle.
- **Test.** `PoseValidatorTest.VehicleJumpsOffAShortRampWhereverItsReportsLie`.

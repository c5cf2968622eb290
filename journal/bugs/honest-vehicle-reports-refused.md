# Some honest reports of a fast vehicle were refused

- **Found by** `LevelCombatTest`, whose limit of one in 1,000 had let them pass.
- **Symptom.** 56 of 242,598 reports at first. After the other fixes of levels and ramps, 23 of 729,191 were left.
- **Cause.** A print of each refusal showed that all were those of the car at 25 m/s, and none of a walker. Between two
  reports it had either jumped off ground that was higher than both, or slid around a pillar by over 0.45 m.
- **Fix.** Walkable ground under a vehicle's way is a base for a jump, unless a wall crosses that way: a face inside a
  wall would otherwise carry it. A vehicle may take a detour of 1.1 m, and pays its length from the allowance.
- **Result.** None of 729,131 reports is refused, in 60 seeds on each of 1 and 4 shards.
- **Cost.** A ray per 25 cm of each step that climbs or ends in the air, and up to 18 more sweeps for an obstructed report.
- **Tests.** `LevelCombatTest.NoHonestReportIsCorrected`,
  `PoseValidatorTest.VehicleJumpsFromGroundThatItTouchesBetweenTwoReports` and
  `PoseValidatorTest.VehicleRoundsAPillarOfStackedBlocksButDoesNotClimbIt`.

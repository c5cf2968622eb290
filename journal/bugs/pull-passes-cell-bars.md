# `grapple` and `mount` pulled a prisoner through bars

- **Found by** an independent model tester of the clients.
- **Symptom.** A visitor grappled a prisoner through bars that were 10 cm apart, and released it outside. A car in reach did the same.
- **Cause.** Both actions move a body after testing only a ray.
- **Fix.** On a level the body's core must pass, on the ground or at the height of a jump. The straight test alone would refuse a car
  behind a bench.
- **Tests.** `fixed/game_rules/pull_passes_cell_bars`.
- **Cost.** A pull over a railing above 1.35 m is `OBSTRUCTED`. The checker accepts a refusal only with an obstacle beside the line.
- **Regressions,** by a model tester of the fix. A ledge, a doorway at an angle and a bench on a slope refused honest pulls, and a jump at the
  right moment added its height to the allowed one. The test now walks toward the carrier in steps, and lifts only an end that is on the ground
  (`ledge_prevents_mount`, `doorway_prevents_grapple`, `jump_pulls_prisoner_over_fence`).
- **Another,** which the audit showed once as a refused `grapple`. The probable cause is a carrier that stands in a door or a building, which a line of
  sight ignores. A pull now does too (`PlayerMountsAVehicleOnWhichADoorHasClosed`).

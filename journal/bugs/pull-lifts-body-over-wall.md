# `grapple` and `mount` pulled a body up any wall

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A visitor on a wall of 4 m lifted a prisoner out of the yard. A player on the street mounted a car on a roof, and one on
  a roof a car across the street.
- **Cause.** [The test of a pull](pull-passes-cell-bars.md) looked only for obstacles, and needed no ground.
- **Fix.** It also samples the ground under the straight way. Each walkable point that the body can reach starts a jump, and
  the carrier must be under one of those arcs. A flying body or carrier is exempt.
- **First attempt.** With jumps at the full speed limit, the street of 8 m still passed: by calculation, a jump from the very edge covers 8.1 m.
  They now have three quarters of that speed, which covers about 6 m.
- **Regression,** by a model tester of the fix. One ray per sample fell through the seam between two planks, and refused an honest pull. A miss now
  also tries the disc that carries a body (`pull_along_seam_is_refused`).
- **Tests.** `fixed/game_rules/pull_lifts_body_over_wall`.
- **Cost.** A pull onto a platform above 1.5 m is refused even if stairs beside the way lead there. The checker accepts a refusal unless the way follows gentle ground.

# A pull passed a locked door beside its carrier

- **Found by** an independent model tester of the game's rules, as a regression of [the pull to a carrier in a door](pull-passes-cell-bars.md).
- **Symptom.** A visitor reported a pose 0.09 m from the door's corner along both axes, and grappled the prisoner through the door.
- **Cause.** A pull ignored a box within a square margin of the carrier, while a report keeps a round distance.
- **Fix.** It ignores a box only if the carrier's core overlaps it, which no report achieves.
- **Tests.** `fixed/game_rules/pull_passes_locked_door`.

# Reports climbed a wall of stacked blocks

- **Found by** an independent model tester of the game's rules.
- **Symptom.** Reports 0.12 m from a sheer wall of 1.5 m blocks climbed its 12 m.
- **Cause.** The search for ground reaches 0.25 m from the axis, and found the faces between the blocks.
- **Fix.** A probe beside the axis counts only if a ray from the axis reaches it.
- **Tests.** `fixed/game_rules/report_climbs_modular_wall.js`.

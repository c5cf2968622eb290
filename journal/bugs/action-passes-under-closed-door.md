# An action passed under a closed door

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A player on a pavement 0.15 m below a shop's floor inspected a stash and took its gold through the locked
  door. On flat ground, a report that sank the feet by 5 cm sufficed.
- **Cause.** The level was tested with rays from the eye, but doors and buildings with the line from feet to feet, which
  passed below their boxes.
- **Fix.** Each ray from the eye must be clear of the level and of the boxes together. The line between the feet still
  counts too, so a low building blocks as it did. The checker got the same rule.
- **Tests.** `fixed/game_rules/action_passes_under_closed_door.js`.

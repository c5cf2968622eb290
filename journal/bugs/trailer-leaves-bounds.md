# A trailer left the city's bounds

- **Found by** an independent model tester of the game's rules.
- **Symptom.** On a level, a towed car and its rider were driven 7 m outside the bounds.
- **Cause.** Only the steering member was clipped.
- **Fix.** A move is clipped for every member, and a step that would still take one outside is not taken.
- **Tests.** `fixed/game_rules/trailer_leaves_bounds.js`.

# A trailer left the city's bounds

- **Found by** an independent model tester of the game's rules.
- **Symptom.** On a level, a towed car and its rider were driven 7 m outside the bounds.
- **Cause.** Only the steering member was clipped.
- **Fix.** A move is clipped for every member, and a step that would still take one outside is not taken.
- **Tests.** `fixed/game_rules/trailer_leaves_bounds.js`.

**Regression,** by an independent model tester of the clients. The refused step was undone with its fall, so a driver who kept reporting such a
position hovered. The body now takes that step without its command (`fixed/game_rules/trailer_at_bounds_lets_vehicle_hover`).

# A grapple moved the shop to which its actor was coupled

- **Found by** an independent model tester of the game's rules.
- **Symptom.** On a level, the shop jumped 4 m to the player.
- **Cause.** `grapple` gathered the whole group after the link, with the actor's ancestors.
- **Fix.** It pulls the target's group before the link.
- **Test.** `LevelMovementTest.GrappleMovesOnlyItsTarget`.

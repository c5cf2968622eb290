# An NPC without health stopped its group

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A player who carried a dead NPC could not walk.
- **Cause.** The flag that stops a frozen member's whole group also stood for an NPC without health.
- **Fix.** Such an NPC only stops steering.
- **Test.** `LevelMovementTest.PlayerCarriesAnNpcWithoutHealth`.

# An attack on an offline character was `ok`

- **Found by** an independent model tester of the game's rules.
- **Symptom.** The manual lists `UNKNOWN_TARGET`.
- **Cause.** An attack resolved its target as a remote payment does, which may be offline.
- **Fix.** The lookup also tells whether the target is hidden.
- **Test.** `CombatTest.AttackOnAnOfflineCharacterIsRefused`.

# A waiting `revive` undid later damage

- **Found by** an independent model tester of the fixes, as a regression of [the revive's order](revive-after-deferred-attack.md).
- **Cause.** The revive waited behind an attack that lacked doors, and later damage overtook both.
- **Fix.** A revive sets the health whatever preceded it. So it consumes its target's waiting attacks without effect, and applies at
  once. Making later damage wait had made the target invulnerable.
- **Test.** `fixed/game_rules/damage_overtakes_deferred_revive.js`.
- **Cost.** Such an attack emits no `damage` event.

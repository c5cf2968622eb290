# A revive overtook an attack that waited for doors

- **Found by** an independent model tester of the game rules.
- **Cause.** The node deferred only the attack, and retried attacks by id.
- **Fix.** The target's later health changes wait behind it, in their order.
- **Tests.** `tests/system/reproductions/fixed/game_rules/revive_overtakes_deferred_attack.js`.
- **Cost.** A revive waited for those doors too, until [a later fix](damage-overtakes-revive.md).
- **Corrected after an independent model tester's attempt.** Later damage waited too, so one attack that needed a
  stopped district made its target invulnerable. Damage no longer waits behind another message
  (`deferred_attack_blocks_health_changes.js`).

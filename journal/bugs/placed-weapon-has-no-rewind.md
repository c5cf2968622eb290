# A weapon without a weapon type rewound nobody

- **Found by** an independent model tester of the game's rules.
- **Symptom.** All aimed shots at a runner missed.
- **Cause.** Nodes recorded poses only if a type had `weapon_damage`.
- **Fix.** `apply` also counts placements and earlier definitions. A partition starts to record as well when it gets a
  weapon that an import or an action has made, or an attack. With such a weapon alone, the first shot into a partition
  without one does not rewind a character.
- **Rejected.** Recording in every world would cost each turn of an NPC a keyframe, and each player's handoff a
  transaction.
- **Tests.** `CombatTest.WeaponWithoutATypeRewindsItsTarget` and `ChangePlannerTest.RemembersWeapons`.

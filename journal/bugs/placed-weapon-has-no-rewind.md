# A weapon without a weapon type rewound nobody

- **Found by** an independent model tester of the game's rules.
- **Symptom.** All aimed shots at a runner missed.
- **Cause.** Nodes recorded poses only if a type had `weapon_damage`.
- **Fix.** `apply` also counts placements and earlier definitions. A partition starts to record as well when it gets a
  weapon that an import or an action has made, or an attack. With such a weapon alone, the first shot into a partition
  without one still missed, as a directed test showed. So every partition now records its player characters, which costs a
  keyframe per turn; that was not measured.
- **Still open.** Such a first shot does not rewind a character across a handoff, nor an NPC across a turn. Neither the option below nor
  announcing the first such weapon to every node was built.
- **Rejected.** Recording everything in every world would cost each turn of an NPC a keyframe, and each player's handoff a
  transaction.
- **Tests.** `CombatTest.WeaponWithoutATypeRewindsItsTarget`,
  `CombatTest.FirstShotOfAWeaponWithoutATypeRewindsATargetInAnotherPartition` and `ChangePlannerTest.RemembersWeapons`.

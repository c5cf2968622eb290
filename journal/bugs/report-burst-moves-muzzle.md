# A burst of reports moved the muzzle around a wall

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A shot started 7 m from its attacker, where 1.95 m is the limit.
- **Cause.** The muzzle's lead was a multiple of the last step's displacement, which may be 0.3 s of travel.
- **Fix.** The attack saves the velocity within the group's speed limit, as a dismount does.
- **Test.** `CombatTest.BurstOfReportsMovesTheMuzzleNoFurtherThanTheSpeedLimit`.

# After a takeover, a trailer's rider stayed behind a locked door

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A truck pushed a trailer through a locked door of the next district. A dismount or a logout that was pending during a
  restart of the node left the rider in the vault.
- **Cause.** [The test of the way from the steering root](towed-rider-dismounts-under-ground.md) used whichever doors the node had loaded.
- **Fix.** An action that needs the test waits for those doors, as one with a nearby target does. A logout and a script don't wait, and assume
  a closed door. Neither applies to a member whose [position is known to be reachable](uncoupled-player-passes-closed-door.md).
- **Tests.** `fixed/game_rules/dismount_ignores_door_of_other_district`.
- **Cost.** Right after a takeover or a handoff, a logout or a script may move a member of a moving group to its steering root without need.
  The checker accepts that outside actions. Beside a stopped district, such a member's dismount waits.

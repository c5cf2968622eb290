# A grapple moved a frozen member of its target's group

- **Found by** an independent model tester of the game's rules.
- **Symptom.** On a level, grappling the carrier of a frozen player moved that player 9 m at a time.
- **Cause.** The grapple pulls the whole group, but tested only the target's flag.
- **Fix.** It tests each member, as a portal does.
- **Tests.** `fixed/game_rules/grapple_moves_frozen_member`.

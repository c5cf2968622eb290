# A portal moved a frozen vehicle

- **Found by** an independent model tester of the game rules.
- **Cause.** Only the actor's flag was checked.
- **Fix.** Every member's is.
- **Tests.** `tests/system/reproductions/fixed/game_rules/portal_moves_frozen_group.js`.
- **Cost.** None.

# A lower member blocked a teleport to the ground

- **Found by** an independent model tester of the game rules.
- **Cause.** Its offset led below the ground.
- **Fix.** It is put on the ground.
- **Tests.** `tests/system/reproductions/fixed/game_rules/lower_member_blocks_teleport.js`.
- **Cost.** None.

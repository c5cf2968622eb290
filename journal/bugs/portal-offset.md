# A portal moved a carried player through a wall

- **Found by** an independent model tester of the game rules.
- **Cause.** `enter` kept the offsets of the group.
- **Fix.** A group with a player at an offset arrives at the destination itself. Testing the offsets against buildings
  was rejected: the destination's doors are not loaded.
- **Scripts.** `nimbara.teleport` had the same fault (`--script` failed before). It now gathers linked characters. A convoy keeps
  its offsets, on which scripts may rely. The first fix covered only groups without another kind of member, as an independent model tester
  of the script fixes showed with a coupled prop (`fixed/game_rules/coupled_prop_keeps_carried_offset.js`).
- **Tests.** `tests/system/reproductions/fixed/game_rules/portal_moves_carried_player_through_wall.js`.
- **Cost.** Such a group loses its offsets.

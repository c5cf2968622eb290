# A path's corner on hills was 1 m from the ground

- **Found by** an independent model tester of the earlier fixes.
- **Symptom.** An NPC walked below or above the surface there.
- **Cause.** The navmesh was further from the ground than the ray that projects a point onto it.
- **Fix.** After a miss, a second ray is centered on the height of the previous point.
- **Test.** `fixed/game_rules/npc_path_leaves_hill_surface.js`.

# One navmesh polygon spanned hills and valleys

- **Found by** an independent model tester of inputs and formats.
- **Symptom.** On hills of 4 m, points on the ground were "not within 1 m of a walkable surface", and an NPC walked 1.6
  m above the ground. On a tile's border, a path rose 4 m through a deck.
- **Cause.** Recast forms polygons from above, and gives each at most 127 heights. Detour links tiles by the straight
  edges on their border, so the edge across a valley met the deck.
- **Fix.** The bake finds polygons with over 40 heights, or with a border edge over 0.3 m from the ground. It gives the
  blocks of 16, then 8 and 4 m around them separate area ids, and builds the tile again. Flat ground keeps its large
  polygons. `maxEdgeLen` splits only the edges at walls and between areas.
- **Tests.** `fixed/game_rules/hills_are_not_walkable.js` and `fixed/game_rules/path_passes_through_bridge_deck.js`.
- **What failed.** With the blocks, 30 of 1,280 paths on the demo level touched the end of a railing, against 1 before.
  The contours' tolerance equalled the agent's radius. With 0.9 of it, none does.
- **Cost.** The demo level has 557 polygons instead of 362. A hilly level of thousands of tiles is nearer to the limit
  of polygons.

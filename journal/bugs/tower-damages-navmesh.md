# A tower damaged the navmesh, and then no node could start

- **Found by** an independent model tester of loads at the limits, with Valgrind.
- **Symptom.** After `apply` of a level with 24 floors of 15 rooms, every node logged "cannot load the levels". Once the
  nodes had restarted, nothing served the city.
- **Cause.** `rcBuildRegionsMonotone` allocates as many run records as its grid is wide, 264, but needs one for each
  walkable run of a row on all floors. It overwrote a finished tile. `apply` stored that without loading it, and a node
  treated a navmesh that it could not load like missing collision geometry.
- **Fix.** The bake counts the runs and regions first. It gives Recast the same spans in a grid with a wider, empty
  border, and refuses over 32,000 regions, where Recast's 15-bit ids would wrap. `apply` loads a navmesh before it stores
  it. A node checks every count and index of a tile. It runs a level with a damaged navmesh without paths, and logs an
  error. The bake version is raised, so the next `apply` or `up` replaces every stored navmesh.
- **Rejected.** Layer regions have the same array. Watershed regions overlap on spiral stairs, and so probably in a
  tower's stairwell. A refusal of such towers would have been a new limit.
- **Tests.** `NavigationTest.EveryRoomOfATowerIsWalkable`, `NavigationTest.DamagedTileIsRefusedOrUsable` and
  `LevelLoadTest.CityWithADamagedNavmeshServesAndGetsItsPathsFromTheNextEdit`.
- **Cost.** One further bake of each level after the upgrade. Damage that leaves a tile well-formed stays until then.

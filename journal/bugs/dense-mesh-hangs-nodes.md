# A dense mesh hung nodes and stalled a gateway

- **Found by** an independent model tester of the game's rules.
- **Symptom.** With 40 players against a statue of 980,000 triangles, a step took seconds, and the log replaced one node
  after another. 50 inspections that passed 2 m beside it stalled a gateway for 5 to 8 s.
- **Cause.** Every query tested all triangles in a box: that of the whole step for a body, and that of 8 m for a ray.
- **Fix.** Queries prune the hierarchy by their best result so far, and a step has a budget
  ([dense-meshes.md](../dense-meshes.md)).
- **Tests.** `CapsuleControllerTest.DenseColumnCostsLittleAndStopsTheBody`, `GeometryBudgetTest`, and
  `dense_mesh_hangs_nodes.js` and `dense_mesh_stalls_gateway.js` in `fixed/game_rules`.

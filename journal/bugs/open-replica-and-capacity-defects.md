# Open defects of replicas, cut links and full shards

**Found by** the models that fixed the related bugs. Each has a test that is expected to fail. The fixes below
were considered, but not implemented.

| Defect | Test | What a fix needs |
|---|---|---|
| An [isolated node](node-cut-off-from-neighbour.md) keeps its border | `KnownDefectIsolatedMajorityKeepsItsAreasWithoutCapacity` | Moving all its areas would overload the district. The planner would have to exchange border areas for inner ones, but has no constraint per area and node. |

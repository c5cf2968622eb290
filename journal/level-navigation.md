# Baking a navmesh

Paths must cross bridges, stairs and doors of any level, without settings. Recast offers three algorithms
that divide the walkable voxels into regions.

Each ran once on a **busy machine**, on 2 km by 2 km of terrain with 2,500 buildings and 498,512 triangles.
All 2,000 queries, between points 256 m apart, found a path.

| Regions | Bake, CPU time | Polygons | Size | Path length over distance: median; p99 | Query: median; p99 |
|---|---|---|---|---|---|
| Watershed | 41.7 s | 137,527 | 21.1 MB | 1.045; 1.153 | 142; 285 µs |
| Layers | 28.3 s | 133,272 | 20.7 MB | 1.050; 1.154 | 84; 184 µs |
| Monotone | 31.0 s | 132,962 | 20.6 MB | 1.053; 1.162 | 131; 268 µs |

Watershed was the first choice, and failed on spiral stairs with "overlapping regions". Layers passed every
test, but with 400 free-standing walls on 120 m by 120 m the test program took 8.3 s, against 0.7 s with
monotone regions. Monotone regions were chosen; their median path is less than 1% longer than watershed's.

The first step height was 0.4 m, which made a ramp of 45° unwalkable. Recast's ledge filter compares a voxel's
two neighbours, which differ by 0.5 m on that ramp. The step height is therefore 0.5 m.

The slope test ignores the winding order, because a double-sided floor looks right with either. Coordinates
are relative to a corner of the level, because a float resolves only 3 cm at 500 km.

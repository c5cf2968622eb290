# Dense collision meshes

## Problem

A level may have 2,000,000 triangles, and nothing spreads them out. A statue of 980,000 triangles made each step take
seconds, and a ray that passed 2 m beside it tested all of them ([the bug](bugs/dense-mesh-hangs-nodes.md)).

## Options

| Option | Result |
|---|---|
| Simplify dense meshes at the import | Not built. The server's collision would differ from the page's, and stored levels would stay dense. |
| Walk Bullet's hierarchy ourselves | Not built. Its boxes have 16 bits, so they resolve only 25 cm on a level of 16 km. |
| **A hierarchy of exact boxes, searched with a shrinking limit** | Chosen. A ray skips what is behind its nearest hit, and a capsule what is further than its nearest triangle. The split is at the median, in about 40 lines, and replaces Bullet. |
| **A budget for each step** | Chosen as well, because no hierarchy helps with many long, overlapping triangles. |

The budget counts tests, not time, so the simulator repeats it. Any body may spend 1,000 tests in a step. Costlier ones
share 500,000, and take turns if that does not suffice. A body that exceeds its share stands still for the step.

## Measurements

With 40 players against the statue, the clock rate was 0.003 and two nodes were replaced. It is now 1.0, and a
bystander waits at most 0.25 s. Each figure is from one run.

`level_benchmark` ran once on the demo level of 581,120 triangles, with a load average above 100. The earlier figures are
those of [level-geometry-library.md](level-geometry-library.md), so only large differences mean anything.

| Query | Bullet | Now |
|---|---|---|
| Ray of 10 m; 200 m; 1,000 m | 2; 10; 13 µs | 2.8; 9.9; 10.7 µs |
| Capsule step | 5 to 9 µs | 6 to 8 µs |
| Pose report | 5 to 7 µs | 16 µs |
| Path of 250 m | 330 µs | 655 µs |

A move no longer shares one search among its queries, and a report now tests both ends of each sample. The path also
crosses twice as many polygons since [uneven ground is split](bugs/navmesh-polygons-span-hills.md).

Rays outside a step have no budget. One through a fan of very many overlapping triangles still tests them all.

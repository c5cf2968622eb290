# The geometry library

Lines of sight, scripts' rays and the capsule controller query up to 2,000,000 triangles. A takeover must not change a result, no ray may
pass between two adjacent triangles, and coordinates reach 500 km.

Both candidates are Debian packages. Each ran three times on a **busy machine**, on 2 km by 2 km of hills with 2,500 buildings and 499,338 triangles.
Times are CPU times per ray, over 100,000 random rays.

| | Embree 3.13.5, pinned to SSE2, robust mode | Bullet 3.24, double precision |
|---|---|---|
| Build; memory | 0.26 to 0.40 s; 22 MB | 0.55 to 0.82 s; 32 MB |
| Vertical ray | 1.4 to 2.2 µs | 3.4 to 4.9 µs |
| Ray of 10 m | 0.2 to 0.6 µs | 2.2 to 3.7 µs |
| Ray of 200 m | 0.6 to 1.5 µs | 23 to 30 µs |
| Ray of 1,000 m | 0.7 to 1.5 µs | 109 to 116 µs |
| Shared libraries, which the packages bundle | 44 MB | 1.2 MB |

The two disagreed on at least one of the 10 m rays: they counted 29,984 and 29,983 hits. Embree is faster, but has only single precision, which resolves 3 cm at 500 km.

The choice was Bullet's quantized hierarchy, until [dense meshes](dense-meshes.md) needed another. It was used only to select candidates. The triangle test is our own, in 128-bit integers on the quantized vertices. It is
exact, so a result depends neither on the library's version nor on the processor, and the hierarchy can be replaced without a change of behaviour.
Bullet's long rays are slow because its traversal can't stop at the first hit, so `CollisionMesh` searches sections of 8 m and stops after the first that has one.

`level_benchmark` then gave these times on the demo level of 581,120 triangles, which is another scene than the one above:

| Query | CPU time, three runs | Work |
|---|---|---|
| Ray of 10 m; 200 m; 1,000 m | 1.9 to 2.3; 9.7 to 10.3; 11.7 to 13.8 µs | 2; 19; 34 tests |
| Path of 250 m | 320 to 335 µs | 63 polygons, 994 tests, 9 waypoints |
| Search that exhausts 8,192 polygons | 1.3 to 3.7 ms | |

A test or a polygon thus takes about 0.3 to 0.5 µs. Scripts pay 20 instructions for each, so a handler's whole budget buys about 20 ms of queries.
If movement makes the short queries dominant, Embree as the candidate search is the next thing to measure.

## Paths that follow the ground

Detour's corners are straight only when seen from above. A walker that finds the ground in each step would write a velocity change in each
step. Instead, the query samples the ground every metre, more densely on slopes, and simplifies the samples to waypoints with a vertical tolerance of 0.15 m. The existing
route steering follows them, so a straight stretch stays an implied step, and a step needs no geometry. The sampling is most of a path's time.

## The capsule controller and the pose validator

`src/physics` keeps the capsule one step above the feet, and carries it with a ray. Stairs then need no special case. Overlaps push only
horizontally, because an upward push would lift the body over ledges above the step height. A step takes 5 to 9 µs, and a report 5 to 7 µs.

The validator simulates nothing: it tracks a distance allowance, a free passage for a thin capsule, and a height limit that falls like a body. At first it accepted only ground below the feet as
support, and corrected 161 of 20,000 honest reports. A capsule can rest on an edge above its feet. Such a contact now stops the fall of the limit, but is no base for a jump.

On 2,000 random levels of boxes and free triangles, it now corrects 32 of the controller's 1,000,000 reports, and 64 when 10% of the reports are lost. A first target of none was
dropped: the remaining cases cut the tip of a triangle, slide fast down a steep slope, or end a jump slightly above the limit. No real engine's reports have been tried.

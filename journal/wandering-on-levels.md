# Wandering NPCs on a level

**Problem.** The festival's level was flat within 0.2 m, because a wandering NPC kept the height of its waypoints. It flew above a valley, and
turned away from a hill. So did every `wander_radius_m` in a user's world.

| Option | Consequence |
|---|---|
| A navmesh path for each waypoint | A path takes 0.3 ms or more, and each of its corners saves the whole route in a transaction. Not built. |
| The ground's height in each step | 52,000 NPCs would cast a million rays per second, and change their velocity in every step. Not built. |
| Two rays above and below a leg | They miss the edge of a single-sided deck. Not built. |
| Straight legs that stay within 0.15 m of a triangle (kept) | The test is exact, so a new owner that plans in the middle of a leg keeps its velocity. Nothing is saved. |

A leg aims at the ground 20, 5 or 1.25 m ahead. At a kerb or a stair it takes single steps. A leg ends where it crosses a horizontal
plane, or an NPC would oscillate around a flat floor forever.

## Cost

The level has 530,000 triangles: hills of 30 m with slopes of up to 15°, 1,250 bridges and about 1,000 towers. All runs had four CPUs of a **busy machine**, and were invalid
because the bots lagged. CPU times are in µs per player-second.

| The festival, one run each, first version | Nodes | Replicas | Gateways | All, cores | Log bytes per event | Downlink | Memory |
|---|---|---|---|---|---|---|---|
| Flat | 260 | 346 | 1,024 | 1.63 | 0.22 | 29 kB/s | 743 MiB |
| Level | 523 | 373 | 919 | 1.81 | 0.46 | 33 kB/s | 1,211 MiB |

Two cores saturate in those runs, which understates the difference. The next runs have 300 players and all NPCs for 40 s, so they overstate it.

| Version | Nodes | All, cores | Stall of a killed node, ms |
|---|---|---|---|
| Flat | 515, 515, 556 | 0.63, 0.62, 0.68 | 104, 93, 149 |
| One search for each triangle and ray | 1,504, 1,333, 1,522 | 1.06, 0.97, 1.09 | 232, 215, 185 |
| One search for each 10 m, and only 6 m when a leg continues | 1,306 | 0.99 | 158 |
| With prefetching, while the disk's commit p99 was 131 ms | 1,216 | 0.95 | 1,908 |
| With prefetching (kept) | 928, 1,277 | 0.72, 0.98 | 88, 138 |
| Flat, alternating with the previous row | 489, 589 | 0.60, 0.72 | 103, 111 |

A takeover plans every NPC's leg at once, which is why a continued leg is short. The nodes' additional time is mostly in the hierarchy's search and the triangle test.

**Wrong guess:** the triangle test had 14% of the nodes' samples, and 128-bit arithmetic seemed to be the cause. With 64 bits for near triangles it still had 14%, and that
was removed. Prefetching the candidates cut its share from 13% to 9%.

## Dense ground

`level_benchmark` on 2,000,000 triangles of 0.5 m showed a capsule step of 19 to 23 µs, against 2.5 µs on the demo level. The step cached the triangles within 1.5 m.
With 0.7 m it takes 6.0 to 6.4 µs, and 1.0 to 1.7 µs on the demo level.

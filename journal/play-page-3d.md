# The play page in 3D

## Problem
The top-down page could show no level, and sent velocities, so nothing showed how a game with its own physics integrates.

## Software rendering
Tests and virtual machines have no GPU. These are single runs of Chromium with SwiftShader at 960 × 600 px, with 300 bots, on three cores that
the city and builds shared. The first version drew 31,000 triangles in 31 calls.

| Version | CPU time of the GPU process per frame | Frames per second |
|---|---|---|
| three.js's Lambert material, and ground layers drawn from the top down | 350 ms | 7 |
| The same without figures and trees | 288 ms | 8 |
| Also without the sky and the ground | 108 ms | 16 |
| Everything, with an own shader, a half sky dome and disjoint ground rectangles (kept) | 170 ms | 12 |

**Wrong guesses:** the figures were expected to dominate, and the depth test to skip hidden ground. Pixels dominate, and hidden ones appear to cost as much as
visible ones. The three changes of the last row were not measured apart. The 2D page had 31 to 37 frames per second, and needed 1.3 to 1.4 s until walking.

Chromium reads a software-rendered canvas back on the page's main thread. At one frame per second, a chat command of the browser test then got no
answer. The page now draws into an offscreen canvas, and takes the image once a fence has passed. The main thread's longest pause at that frame rate is 64 ms.

Without a GPU, the shadow map has only what is static, and is drawn again after 30 m of travel. The reproductions read no pixels, so they run without WebGL.

## Physics
A rigid-body library would have added a WebAssembly download, and rules that differ from the server's. The page has a kinematic capsule on
three-mesh-bvh instead. A car is a wider capsule, so its nose can enter a wall by 1.2 m.

- A report that is repeated at rest would pull the character back after a short teleport, in a world without a level. So a body at rest sends a zero velocity.
- A body that woke during a fall that the server had begun fell more slowly than the server allows, and got 6 corrections. It now waits for the landing.
- Three pages ran and jumped at random for 40 s each on the hill, the bridge and the car park, over loopback, without a correction.

## The demo's level
A level under the whole 2 km city would take over 20 s to bake at each `init --demo`. The level covers two blocks in sight of the spawn point, and `init`
takes 0.3 to 0.6 s. The boxes stay, so the demo shows both kinds of geometry.

## Other files
The page loaded all 44 of the Khronos asset generator's 54 samples that `nimbara level` accepts, one after another in a running city, with a
generated image for their missing textures. An export of Blender 3.4 showed that its materials are double-sided, and that the first shader left their backs unlit.

## Time to the first step

These are three runs of `node bench/typescript/play_startup.js [LEVEL_FILE]` at 960 × 600 px, without a GPU. The browser and the city shared three cores of a busy Xeon machine.

| World | From an empty browser profile to walking | Frames per second |
|---|---|---|
| The demo city with 300 bots | 2.5 to 2.6 s | 14 |
| A level of 581,120 solid triangles | 2.5 to 2.8 s | 12 to 13 |

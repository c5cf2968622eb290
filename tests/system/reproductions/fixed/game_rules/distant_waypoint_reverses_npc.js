// An NPC moves away from a waypoint that is over 524 km distant along one axis. --control has 500 km.
import { Cluster, IS_CONTROL, expectEqual, findObject, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ files: { "world.toml": `bounds_m = [-400000, 0, 400000, 1000]
[[spawn_points]]\nposition_m = [-300000, 50]
[placements.npc]\ntype = "npc_pedestrian"\nposition_m = [-300000, 50]
route = { speed_mps = 1, waypoints_m = [[${IS_CONTROL ? 200_000 : 300_000}, 50]] }` } });
const npc = await findObject(await cluster.connectClient("ada"), "npc_pedestrian");
await waitUntil("the NPC has moved", () => Math.abs(npc.x + 300_000) > 1);
expectEqual("whether the NPC moves east, toward its waypoint", npc.x > -300_000, true);

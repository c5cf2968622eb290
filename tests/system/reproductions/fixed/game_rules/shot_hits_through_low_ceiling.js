// An aimed attack tests the point of impact against the target's axis only horizontally. A target that crouches under a slab,
// 1.25 m high, has the top of its 1.8 m axis above that slab, and a player on the slab hits it through 0.2 m of solid level.
// --control makes the slab 0.7 m thick.
import { IS_CONTROL, callAction, expectEqual, requireOk, sleep, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const topZ = IS_CONTROL ? 1.95 : 1.45;
const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(12, 0, 1.25, 40, 20, topZ)],
  tables: '[types.rifle]\nkind = "item"\nweapon_damage = 30\nweapon_range_m = 50' });
const [attacker, target] = await cluster.connectClients("ada", "bob");
await waitUntil("the target has crawled under the slab", () => {
  target.reportPose({ x: Math.min(target.location.x + 0.3, 16), y: 10 });
  return target.location.x === 16;
});
setInterval(() => target.reportPose({ x: 16, y: 10 }), 50);
await callAction(attacker, "travel", { x: 24, y: 10, z: topZ });
const rifle = await callAction(attacker, "mint", { type: "rifle" });
await sleep(1000);
// The library's own hit test chooses the target.
await requireOk(attacker.shoot(rifle, { direction: { x: -8, y: 0, z: 1.6 - (topZ + 1.5) } }));
await sleep(500);
expectEqual("the health of the target under the slab", target.self.health, 100);

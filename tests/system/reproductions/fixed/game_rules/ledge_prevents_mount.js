// A player stands on a loading dock of 1.2 m without a railing, 5 m from its edge. A car stands 3 m beyond the edge, in plain sight.
// mount is refused as obstructed, although the player can walk straight there. With --grapple a player below grapples the one on the dock.
// --control has a dock of 0.9 m.
// Variants: --grapple
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectEqual, hasOption, sleep, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const height = IS_CONTROL ? 0.9 : 1.2;
const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(20, 0, 0, 30, 20, height)],
  tables: '[placements]\ncar = { type = "vehicle", unique_key = "car", position_m = [33, 10] }',
  script: 'nimbara.define_action("place", function(player, position) nimbara.teleport(player, position) end)',
});
const [ada, bob] = await cluster.connectClients("ada", "bob");
await callAction(ada, "place", { x: 25, y: 10, z: height });
await callAction(bob, "place", { x: 33, y: 10.5, z: 0 });
await sleep(1000);
const { code } = await (hasOption("--grapple") ? bob.actions.grapple(ada.self.id) : ada.actions.mount(await callAction(ada, "find", "car")));
if (code !== "ok") {
  ada.move({ x: 4, y: 0 });
  await waitUntil("ada has walked to the car", () => ada.location.x >= 33);
  assert.ok(Math.abs(ada.location.z) < 0.1);
}
expectEqual("the action's result", code, "ok");

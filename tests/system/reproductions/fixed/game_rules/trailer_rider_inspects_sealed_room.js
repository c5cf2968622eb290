// A driver tows a trailer through the wall of a room without a door. The rider's take is obstructed now, but its inspection still lists
// the contents of a container in that room. --control has a rider in the truck.
import { IS_CONTROL, callAction, expectEqual, requireOk, sleep, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(30, 11, 0, 40, 20, 4)],
  tables: `[types.gold]\nkind = "item"\n[placements]
truck = { type = "vehicle", unique_key = "truck", position_m = [12, 10] }
trailer = { type = "vehicle", unique_key = "trailer", position_m = [12, 14] }
safe = { type = "container", unique_key = "safe", position_m = [35, 16], items = [{ type = "gold" }] }`,
  script: 'nimbara.define_action("hitch", function() nimbara.couple(nimbara.find_by_key("trailer"), nimbara.find_by_key("truck")) end)',
});
const [driver, rider] = await cluster.connectClients("driver", "rider");
const [truck, trailer, safe] = await Promise.all(["truck", "trailer", "safe"].map((key) => callAction(driver, "find", key)));
await callAction(driver, "hitch");
await requireOk(driver.actions.mount(truck));
await requireOk(rider.actions.mount(IS_CONTROL ? truck : trailer));
driver.move({ x: 5, y: 0 });
await waitUntil("the truck is beside the room", () => driver.location.x > 33);
driver.move({ x: 0, y: 0 });
await driver.confirmMove();
let itemCount = 0;
rider.on("inspection", (inspection) => (itemCount = Math.max(itemCount, inspection?.contents?.length ?? inspection?.contents?.size ?? 0)));
rider.inspect(safe);
await sleep(2000);
expectEqual("the number of items that the rider sees in the sealed room", itemCount, 0);

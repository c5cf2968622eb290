// A truck stops just past a building's corner. It and its trailer are both in the open street, and the trailer has touched no wall.
// A rider of the trailer can no longer give an item to the rider beside it, 0 m away. --control stops before the corner.
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectEqual, requireOk, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(30, 11, 0, 40, 20, 4)],
  tables: `[types.gold]\nkind = "item"\n[types.trailer]\nkind = "vehicle"\nseat_count = 2\n[placements]
truck = { type = "vehicle", unique_key = "truck", position_m = [12, 10] }
trailer = { type = "trailer", unique_key = "trailer", position_m = [6, 15] }`,
  script: 'nimbara.define_action("hitch", function() nimbara.couple(nimbara.find_by_key("trailer"), nimbara.find_by_key("truck")) end)',
});
const [driver, ada, bob] = await cluster.connectClients("driver", "ada", "bob");
const [truck, trailer] = await Promise.all(["truck", "trailer"].map((key) => callAction(driver, "find", key)));
const gold = await callAction(ada, "mint", { type: "gold", quantity: 1 });
await callAction(driver, "hitch");
await requireOk(driver.actions.mount(truck));
for (const rider of [ada, bob]) await requireOk(rider.actions.mount(trailer));
driver.move({ x: 3, y: 0 });
await waitUntil("the truck has arrived", () => driver.location.x > (IS_CONTROL ? 25 : 34));
driver.move({ x: 0, y: 0 });
await driver.confirmMove();
assert.ok(ada.location.x < 29.7);
expectEqual("the result of give between the two riders", (await ada.actions.give(bob.self.id, gold)).code, "ok");

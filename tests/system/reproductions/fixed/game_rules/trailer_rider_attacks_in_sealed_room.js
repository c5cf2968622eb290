// A truck tows a trailer along a sealed room, so that the trailer is inside. Its rider attacks a player in that room, whom the truck can't see,
// although `give` to the same player is obstructed. --control has the rider in the truck.
import { IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(30, 11, 0, 40, 20, 4)],
  tables: `[types.pistol]\nkind = "item"\nweapon_damage = 25\nweapon_range_m = 50\n[placements]
truck = { type = "vehicle", unique_key = "truck", position_m = [12, 10] }
trailer = { type = "vehicle", unique_key = "trailer", position_m = [12, 14] }`,
  script: 'nimbara.define_action("hitch", function() nimbara.couple(nimbara.find_by_key("trailer"), nimbara.find_by_key("truck")) end)',
});
const [driver, rider, guard] = await cluster.connectClients("driver", "rider", "guard");
const [truck, trailer] = await Promise.all(["truck", "trailer"].map((key) => callAction(driver, "find", key)));
await callAction(driver, "hitch");
await requireOk(driver.actions.mount(truck));
await requireOk(rider.actions.mount(IS_CONTROL ? truck : trailer));
driver.move({ x: 5, y: 0 });
await waitUntil("the truck is beside the room", () => driver.location.x > 33);
driver.move({ x: 0, y: 0 });
await teleportPlayer(guard, 35, 18);
const pistol = await callAction(rider, "mint", { type: "pistol", quantity: 1 });
console.log("give:", (await rider.actions.give(guard.self.id, pistol)).code);
await requireOk(rider.actions.attack(guard.self.id, pistol));
await sleep(1500);
expectEqual("the guard's health", guard.self.health, 100);

// A driver parks a truck beside a solid block, so that its trailer is inside, and walks away. The trailer's rider now shoots from the
// truck's position, but hits on it are still traced to its own. So it damages a player in the street, who can't hit it from anywhere.
// All clients are honest. --control has the rider in the truck.
import { IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(30, 11, 0, 40, 20, 4)],
  tables: `[types.pistol]\nkind = "item"\nweapon_damage = 25\nweapon_range_m = 50\n[placements]
truck = { type = "vehicle", unique_key = "truck", position_m = [12, 10] }
trailer = { type = "vehicle", unique_key = "trailer", position_m = [12, 14] }`,
  script: 'nimbara.define_action("hitch", function() nimbara.couple(nimbara.find_by_key("trailer"), nimbara.find_by_key("truck")) end)',
});
const [driver, rider, officer] = await cluster.connectClients("driver", "rider", "officer");
const [truck, trailer] = await Promise.all(["truck", "trailer"].map((key) => callAction(driver, "find", key)));
await callAction(driver, "hitch");
await requireOk(driver.actions.mount(truck));
await requireOk(rider.actions.mount(IS_CONTROL ? truck : trailer));
driver.move({ x: 5, y: 0 });
await waitUntil("the truck is beside the block", () => driver.location.x > 33);
driver.move({ x: 0, y: 0 });
await driver.confirmMove();
await requireOk(driver.actions.dismount());
await teleportPlayer(driver, 150, 150);
await teleportPlayer(officer, 35, 2);
await sleep(1500);
for (const [attacker, victim] of [[rider, officer], [officer, rider]]) {
  const pistol = await callAction(attacker, "mint", { type: "pistol", quantity: 1 });
  const { x, y, z } = victim.location;
  const direction = { x: x - attacker.location.x, y: y - attacker.location.y, z: -0.5 };
  await requireOk(attacker.shoot(pistol, { direction, target: attacker.objects.get(victim.self.id), targetPosition: { x, y, z } }));
}
await sleep(1500);
expectEqual("the officer's health, compared with the rider's after one shot each", officer.self.health, rider.self.health);

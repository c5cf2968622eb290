// On a level, a towed car keeps its offset, so it is inside the slope while the truck drives downhill. A detached car is moved
// to the truck, but a rider who leaves the towed car is not: the rider falls to the level's floor, under the ground, for good.
// --control detaches the car before the dismount. With --logout the rider logs out and in instead of dismounting.
// Variants: --logout
import { IS_CONTROL, callAction, expectAtMost, hasOption, requireOk, sleep, waitUntil } from "../../harness/index.js";
import { makePlane, makeRamp, startLevelCity } from "../../harness/levels.js";

// A plateau at z = 10, and a road with a gradient of 12.5% from x = 50 to x = 130.
const triangles = [makePlane(0, 0, 50, 200, 10), makeRamp(50, 0, 130, 200, 10, 0), makePlane(130, 0, 200, 200, 0)].flat();
const cluster = await startLevelCity({ triangles, spawn: [42, 10, 10], tables: `
[placements.truck]\ntype = "vehicle"\nunique_key = "truck"\nposition_m = [45, 10, 10]
[placements.car]\ntype = "vehicle"\nunique_key = "car"\nposition_m = [39, 10, 10]`, script: `
nimbara.define_action("tow", function() nimbara.couple(nimbara.find_by_key("car"), nimbara.find_by_key("truck")) end)
nimbara.define_action("detach", function() nimbara.uncouple(nimbara.find_by_key("car")) end)` });
const driver = await cluster.connectClient("ada");
let rider = await cluster.connectClient("bob");
await requireOk(driver.actions.mount(await callAction(driver, "find", "truck")));
await requireOk(rider.actions.mount(await callAction(rider, "find", "car")));
await callAction(driver, "tow");
driver.move({ x: 10, y: 0 });
await waitUntil("the truck is on the slope", () => driver.location.x > 62);
driver.move({ x: 0, y: 0 });
await sleep(500);
if (IS_CONTROL) await callAction(driver, "detach");
if (hasOption("--logout")) {
  await rider.logout();
  rider = await cluster.connectClient("bob");
} else {
  await requireOk(rider.actions.dismount());
}
await sleep(2500);
expectAtMost("the rider's depth in metres below the road", 10 - (rider.location.x - 50) / 8 - rider.location.z, 0.2);

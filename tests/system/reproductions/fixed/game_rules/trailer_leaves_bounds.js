// On a level, only the steering member is kept inside the city's bounds. A towed car and its rider leave them, and stay outside
// after the car is detached. --control has no level.
import { IS_CONTROL, callAction, expectAtMost, requireOk, sleep } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ triangles: IS_CONTROL ? undefined : makePlane(0, 0, 200, 200, 0), tables: `
[placements.truck]\ntype = "vehicle"\nunique_key = "truck"\nposition_m = [14, 10]
[placements.car]\ntype = "vehicle"\nunique_key = "car"\nposition_m = [7, 10]`, script: `
nimbara.define_action("tow", function() nimbara.couple(nimbara.find_by_key("car"), nimbara.find_by_key("truck")) end)
nimbara.define_action("detach", function() nimbara.uncouple(nimbara.find_by_key("car")) end)` });
const [driver, rider] = await cluster.connectClients("ada", "bob");
await requireOk(driver.actions.mount(await callAction(driver, "find", "truck")));
await requireOk(rider.actions.mount(await callAction(rider, "find", "car")));
await callAction(driver, "tow");
driver.move({ x: -10, y: 0 });
await sleep(2500);
await callAction(driver, "detach");
await sleep(300);
expectAtMost("the rider's distance in metres outside the bounds", -rider.location.x, 0);

// On a level, a step that would take a trailer out of the city's bounds is undone with its fall, and without a violation. A driver who
// keeps reporting such a position hovers for as long as it likes. --control has no trailer.
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectAtMost, requireOk, sleep, waitUntil } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({
  triangles: makePlane(0, 0, 200, 200, 0),
  tables: `[placements]
truck = { type = "vehicle", unique_key = "truck", position_m = [6, 10] }
trailer = { type = "vehicle", unique_key = "trailer", position_m = [0.5, 10] }`,
  script: 'nimbara.define_action("hitch", function() nimbara.couple(nimbara.find_by_key("trailer"), nimbara.find_by_key("truck")) end)',
});
const driver = await cluster.connectClient("driver");
if (!IS_CONTROL) await callAction(driver, "hitch");
await requireOk(driver.actions.mount(await callAction(driver, "find", "truck")));
await sleep(2500);

let x = 6;
const timer = setInterval(() => driver.reportPose({ x, y: 10, z: 1.4 }), 10);
await waitUntil("the truck is in the air", () => driver.location.z > 1.3);
x = 5;
await sleep(3000);
let minHeight = Infinity;
driver.on("frame", () => (minHeight = Math.min(minHeight, driver.location.z)));
await sleep(5000);
clearInterval(timer);
assert.ok(driver.isLoggedIn);
expectAtMost("the truck's lowest height in m, between 3 and 8 s after its jump", minHeight, 0.5);

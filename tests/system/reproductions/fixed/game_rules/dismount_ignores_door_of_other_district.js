// A truck pushes a trailer through the locked door of a vault, and parks. The door belongs to the neighbouring district. The trailer's rider
// dismounts while its node restarts. The new node has not loaded the door yet, so the rider stays in the vault instead of moving to the truck.
// With --logout it logs out and in instead. --control dismounts 3 s after the takeover.
// Variants: --logout
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectAtMost, hasOption, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

// The border is at x = 1000. The vault's west wall is at DOOR_X, and has a doorway from y = 9 to 11.
const [DOOR_X, START_X, TRAILER_OFFSET] = [1004, 970, 8];
const walls = [[0, 0, 0.2, 9], [0, 11, 0.2, 20], [0, 20, 20, 20.2], [20, 0, 20.2, 20]].flatMap(([minX, minY, maxX, maxY]) => makeBox(DOOR_X + minX, minY, 0, DOOR_X + maxX, maxY, 3));
const cluster = await startLevelCity({ sideM: 2000, triangles: [...makePlane(0, 0, 2000, 2000, 0), ...walls],
  tables: `[placements]\ndoor = { type = "door", position_m = [${DOOR_X}, 10], width_m = 2, lock_name = "vault", is_locked = true }
truck = { type = "vehicle", unique_key = "truck", position_m = [${START_X}, 10] }
trailer = { type = "vehicle", unique_key = "trailer", position_m = [${START_X + TRAILER_OFFSET}, 10] }`,
  script: 'nimbara.define_action("hitch", function() nimbara.couple(nimbara.find_by_key("trailer"), nimbara.find_by_key("truck")) end)',
}, { shardCount: 2 });
await cluster.waitForObjects(1);
const driver = await cluster.connectClient("driver");
let rider = await cluster.connectClient("rider");
for (const client of [driver, rider]) await teleportPlayer(client, START_X + 4, 10);
const [truck, trailer] = await Promise.all(["truck", "trailer"].map((key) => callAction(driver, "find", key)));
await callAction(driver, "hitch");
await requireOk(driver.actions.mount(truck));
await requireOk(rider.actions.mount(trailer));
driver.move({ x: 5, y: 0 });
await waitUntil("the trailer is in the vault", () => rider.location.x > DOOR_X + 1);
driver.move({ x: 0, y: 0 });
await driver.confirmMove();
await sleep(500);
assert.ok(driver.location.x < DOOR_X - 0.5);
await cluster.stopProcesses("node-0");
cluster.startProcesses("node-0");
if (IS_CONTROL) {
  await callAction(rider, "ping");
  await sleep(3000);
}
if (hasOption("--logout")) {
  await rider.logout();
  rider = await cluster.connectClient("rider");
} else await requireOk(rider.actions.dismount());
await rider.confirmMove();
console.log(driver.location.x, rider.location.x);
expectAtMost("the former rider's x coordinate", rider.location.x, DOOR_X);

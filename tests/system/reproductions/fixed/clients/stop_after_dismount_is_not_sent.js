// TypeScript's `move` omits a passenger's stop after a dismount, because it equals the last move. The character then
// keeps the vehicle's velocity for 2 s. --control changes the heading of that move.
import { Cluster, IS_CONTROL, callAction, expectAtMost, requireOk, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ script: `
nimbara.define_action("create_car", function(player) return nimbara.create_object("vehicle", {position = player}) end)` });
const [driver, passenger] = await cluster.connectClients("ada", "bob");
const car = await callAction(driver, "create_car");
for (const client of [driver, passenger]) await requireOk(client.actions.mount(car));
passenger.move({ x: 0, y: 0 }, 0);
driver.move({ x: 30, y: 0 });
await waitUntil("the vehicle moves", () => passenger.location.x > 80);
await requireOk(passenger.actions.dismount());
const dismountX = passenger.location.x;
passenger.move({ x: 0, y: 0 }, IS_CONTROL ? 0.1 : 0);
await sleep(4000);
expectAtMost("the distance in m after the stop", passenger.location.x - dismountX, 45);

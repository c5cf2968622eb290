// A player mounts a vehicle and enters a portal to another district in one step. The vehicle leaves its rider's view.
// No process fails. --control awaits the result of `mount` first.
import { Cluster, IS_CONTROL, expectEqual, findObject, requireOk, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: `[placements]
car = { type = "vehicle", position_m = [50, 50] }
west = { type = "prop", position_m = [50, 50], destination = { position_m = [1700, 500] } }
east = { type = "prop", position_m = [1700, 500], destination = { position_m = [50, 50] } }` });
const client = await cluster.connectClient("rider");
const { id } = await findObject(client, "player_vehicle");
let removalCount = 0;
client.on("remove", (object) => (removalCount += object.id === id));
for (let trial = 0; trial < 30; ++trial) {
  const portal = await findObject(client, "prop");
  const mountResult = requireOk(client.actions.mount(id));
  if (IS_CONTROL) await mountResult;
  await requireOk(client.actions.enter(portal));
  await sleep(300);
  expectEqual("the number of the vehicle's removals from the view", removalCount, 0);
  await requireOk(client.actions.dismount());
}

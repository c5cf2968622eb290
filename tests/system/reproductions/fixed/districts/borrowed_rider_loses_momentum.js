// A handler in another district uncouples the passenger of a vehicle that drives at 6 m/s. The passenger stops at once,
// instead of keeping the vehicle's velocity for 2 s. --control runs the handler in the passenger's district.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, pollCondition, requireOk, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[placements.car]\ntype = "vehicle"\nposition_m = [50, 50]',
  script: 'nimbara.define_action("eject", function(_, rider) nimbara.uncouple(rider) end)' });
const [actor, driver, passenger] = await cluster.connectClients("actor", "driver", "passenger");
await teleportPlayer(actor, IS_CONTROL ? 700 : 1700, 50);
for (const client of [driver, passenger]) await requireOk(client.actions.mount(await findObject(client, "player_vehicle")));
driver.move({ x: 0, y: 6 });
await driver.confirmMove();
await callAction(actor, "eject", passenger.self.id);
await waitUntil("the passenger is uncoupled", () => !passenger.self.parent);
const { y } = passenger.location;
expectEqual("whether the passenger moves on", await pollCondition(() => passenger.location.y > y + 3, 5000), true);

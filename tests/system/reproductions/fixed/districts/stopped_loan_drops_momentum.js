// A handler in another district uncouples a passenger and teleports it 2 m aside. That needs a stopped loan, which clears the
// vehicle's velocity, so the passenger gets no momentum. --control runs the handler in the passenger's district.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, pollCondition, requireOk, teleportPlayer, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, tables: '[placements.car]\ntype = "vehicle"\nposition_m = [50, 50]',
  configureProcesses: async (cluster) => (proxies = await cluster.addProxies("node-1", 1)), script: `
nimbara.define_action("eject", function(_, rider)
  nimbara.uncouple(rider)
  nimbara.teleport(rider, {x = rider.position.x + 2, y = rider.position.y})
end)` });
const [actor, driver, passenger] = await cluster.connectClients("actor", "driver", "passenger");
await teleportPlayer(actor, IS_CONTROL ? 700 : 1700, 50);
for (const client of [driver, passenger]) await requireOk(client.actions.mount(await findObject(client, "player_vehicle")));
proxies.setDelay(40); // The loan lasts longer than one step.
driver.move({ x: 0, y: 20 });
await driver.confirmMove();
await callAction(actor, "eject", passenger.self.id);
await waitUntil("the passenger is uncoupled", () => !passenger.self.parent);
const { y } = passenger.location;
expectEqual("whether the passenger moves on", await pollCondition(() => passenger.location.y > y + 10, 5000), true);

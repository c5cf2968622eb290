// A confirmed set_route of a borrowed NPC has no effect if it equals the route at the time of the lend, although the NPC
// has passed that route's first waypoint before the action is sent.
import { Cluster, callAction, expectEqual, findObject, pollCondition, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({
  shardCount: 2,
  tables: '[placements.guard]\ntype = "npc_pedestrian"\nposition_m = [1800, 1000]',
  script: `
nimbara.define_action("get_balance", function(_, npc) return npc.balance end)
nimbara.define_action("patrol", function(_, npc) nimbara.set_route(npc, 4, {{x = 1840, y = 1000}, {x = 1840, y = 1020}}) end)`,
  configureProcesses: async (city) => {
    for (const name of city.listReplicaNames(1)) proxyGroups.push(await city.addProxies(name, 0));
  },
});
const [officer, clerk, observer] = await cluster.connectClients("officer", "clerk", "observer");
await teleportPlayer(observer, 1820, 1010);
const guard = await findObject(observer, "npc_pedestrian");
const countOutboxEntries = async () => Number((await cluster.fetchStatus(1)).outbox_entry_count);
await waitUntil("shard 1 has no outbox entry", async () => !(await countOutboxEntries()));
await callAction(observer, "patrol", guard.id);
await waitUntil("the guard has walked 35 m", () => guard.x > 1835);

// The stall delays the loan on its way from shard 1 to shard 0.
for (const proxies of proxyGroups) proxies.stallTraffic();
const lookup = requireOk(officer.actions.call("get_balance", guard.id));
await waitUntil("the loan is in the outbox", countOutboxEntries);
await waitUntil("the guard has passed its first waypoint", () => guard.y > 1002);
const patrol = requireOk(clerk.actions.call("patrol", guard.id));
await sleep(500); // The action reaches the clerk's node.
for (const proxies of proxyGroups) proxies.resumeTraffic();
await Promise.all([lookup, patrol]);
expectEqual("whether the guard returns to the first waypoint", await pollCondition(() => guard.y < 1001, 20_000), true);

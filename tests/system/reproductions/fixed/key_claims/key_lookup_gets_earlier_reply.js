// `find_by_key` returns nil for a key whose claim was confirmed before the action was sent, because the node answers it
// with the reply to another player's earlier lookup. Shard 0's replies to shard 1 stall for about 0.5 s.
// In --control that player looks up another key.
import { Cluster, IS_CONTROL, PLATE_WORLD, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({
  shardCount: 2,
  tables: PLATE_WORLD.tables,
  script: `${PLATE_WORLD.script}\nnimbara.define_action("has_plate", function(_, plate) return nimbara.find_by_key(plate) ~= nil end)`,
  configureProcesses: async (cluster) => {
    for (const name of cluster.listReplicaNames(1)) proxyGroups.push(await cluster.addProxies(name, 0));
  },
});
const [ada, bob, cyd] = await cluster.connectClients("ada", "bob", "cyd");
await Promise.all([bob, cyd].map((client) => teleportPlayer(client, 1900, 1000)));
await sleep(2000);

for (const proxies of proxyGroups) for (const address of proxies.addresses) proxies.stallDownlink(address);
const earlierLookup = callAction(bob, "has_plate", IS_CONTROL ? "OTHER" : "PLATE");
await sleep(150);
const car = await callAction(ada, "create_car", "PLATE");
await waitUntil("the claim is granted", async () => (await callAction(ada, "get_outcome", car)) === "granted");
const laterLookup = callAction(cyd, "has_plate", "PLATE");
await sleep(150);
for (const proxies of proxyGroups) proxies.resumeTraffic();
await earlierLookup;
expectEqual("whether the lookup after the confirmed claim finds the key", await laterLookup, true);

// A gateway is cut off from a neighbouring shard, where a stash is then locked. A later inspection gets its former
// contents as a current answer. --control omits the cut.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, pollCondition, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("gateway-0", 1)),
  tables: `[types]\nkey = { kind = "item", lock_name = "stash" }\ngem = { kind = "item" }
[placements]\nstash = { type = "container", lock_name = "stash", position_m = [1020, 500], items = [{ type = "gem" }] }` });
await cluster.waitForObjects(1);
const [first, second] = await Promise.all(["first", "second"].map((name) => cluster.connectClient(name, { gateways: [cluster.gateways[0]] })));
const owner = await cluster.connectClient("owner", { gateways: [cluster.gateways[1]] });
for (const [client, x] of [[first, 1012], [second, 1012], [owner, 1025]]) await teleportPlayer(client, x, 500);
await callAction(owner, "mint", { type: "key", quantity: 1 });
const stash = await findObject(first, "container");
first.inspect(stash);
await waitUntil("the first player has the contents", () => first.inspection?.isAccessible);
if (!IS_CONTROL) proxies.stallTraffic();
await requireOk(owner.actions.lock(stash));
await sleep(3000);
second.inspect(stash);
expectEqual("whether the second player gets the contents", await pollCondition(() => second.inspection?.isAccessible, 3000), false);

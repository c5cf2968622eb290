// While shard 0 is down, a node and a gateway that restart with their join tokens find no replica, and say nothing.
import { Cluster, awaitResultCode, expectEqual, pollCondition, requireCommand, requireOk, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2 });
const [nodeToken, gatewayToken] = [await requireCommand("join-token", "node", cluster.directory), await requireCommand("join-token", "gateway-1", cluster.directory, "--gateway")];
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1500, 500);
await waitUntil("ada is in district 1", () => ada.location.x > 1000);
await cluster.waitForObjects(1);
await cluster.stopProcesses(cluster.listReplicaNames(0));
await requireOk(ada.actions.call("ping"));

await cluster.stopProcesses(["node-1", "gateway-0"]);
cluster.commandLines.set("node-1", ["simulate", "--join", nodeToken]);
cluster.commandLines.set("gateway-0", ["gateway", "--listen", cluster.gateways[0], "--join", gatewayToken]);
cluster.startProcesses(["node-1", "gateway-0"]);
expectEqual("the result of an action in district 1", await awaitResultCode(ada.actions.call("ping"), 30_000), "ok");

await cluster.stopProcesses(cluster.listReplicaNames(1));
expectEqual("whether both processes report that no replica answers",
  await pollCondition(() => ["node-1", "gateway-0"].every((name) => cluster.readLog(name).includes("no replica answers at")), 20_000), true);

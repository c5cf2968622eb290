// A join token has only shard 0's addresses. While shard 0 is down, the restarted node of district 1 finds no replica,
// and that district stops too. --control gives the node the addresses of shard 1 with --replicas.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, requireCommand, requireOk, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  shardCount: 2,
  async configureProcesses(city) {
    city.environments.set("node-1", { NIMBARA_JOIN_TOKEN: await requireCommand("join-token", "host1-simulation", city.directory) });
    city.commandLines.set("node-1", ["simulate", "--name", "node-1", "--shard", 1, ...(IS_CONTROL ? ["--replicas", city.getShardAddresses(1)] : [])]);
  },
});
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1500, 500);
await waitUntil("ada is in district 1", () => ada.location.x > 1000);
await cluster.waitForObjects(1);
await cluster.stopProcesses(cluster.listReplicaNames(0));
await requireOk(ada.actions.call("ping"));

await cluster.stopProcesses("node-1");
cluster.startProcesses("node-1");
expectEqual("the result of an action in district 1", await awaitResultCode(ada.actions.call("ping"), 15_000), "ok");

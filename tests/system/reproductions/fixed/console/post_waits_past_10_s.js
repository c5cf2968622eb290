// A POST waits up to 10 s for the console's login, and another 10 s for its result. --control keeps the gateway running.
import { Cluster, IS_CONTROL, expectAtMost, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1900, 50);
await cluster.waitForHistory(ada);
await cluster.stopProcesses(cluster.listReplicaNames(1));
if (!IS_CONTROL) {
  await cluster.stopProcesses("gateway-0");
  setTimeout(() => cluster.startProcesses("gateway-0"), 3000);
}
const startTime = performance.now();
await cluster.callApi("revive", { account: "ada" });
expectAtMost("the duration of the request in ms", performance.now() - startTime, 11_000);

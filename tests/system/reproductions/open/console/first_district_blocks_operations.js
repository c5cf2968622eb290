// The first district is down, and staff freeze a player of the running second one. The operation waits for the whole outage, because the
// console's character is in the first district. In --control the player is in the first district, and the second is down.
import { Cluster, IS_CONTROL, callAction, expectEqual, teleportPlayer } from "../../harness/index.js";

const runningShard = IS_CONTROL ? 0 : 1;
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, IS_CONTROL ? 100 : 1900, 1000);
await cluster.waitUntilConsoleShowsShard("ada", runningShard);
await cluster.requireApi("announce", { text: "The console logs in" });
await cluster.stopProcesses(cluster.listReplicaNames(1 - runningShard));
await callAction(ada, "ping");
const { status } = await cluster.callApi("freeze", { account: "ada" });
expectEqual("the status of a freeze in the running district", status, 200);

// A player leaves district 1 just before that stops, and logs out in district 0. The console's `players` then lists
// the outdated copy of district 1 as online. In --control the console has read the crossing.
import { Cluster, IS_CONTROL, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1900, 1900);
await cluster.waitUntilConsoleShowsShard("ada", 1);
await cluster.waitForHistory(ada);
if (!IS_CONTROL) cluster.sendSignal("console", "SIGSTOP");
await teleportPlayer(ada, 1800, 1800); // The replicas answer the console's outstanding requests.
await sleep(500);
await teleportPlayer(ada, 50, 50);
await sleep(2000);
if (IS_CONTROL) await cluster.waitForHistory(ada);
await cluster.stopProcesses(cluster.listReplicaNames(1));
cluster.sendSignal("console", "SIGCONT");
await cluster.requireApi("ban", { account: "ada", reason: "test" });
await waitUntil("`object` shows the logout", async () => !(await cluster.requireApi("object?object=ada")).is_online);
await sleep(12_000);
expectEqual("the online players", (await cluster.requireApi("players")).players, []);

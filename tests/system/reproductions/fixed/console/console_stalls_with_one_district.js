// If shard 1 stops before the console has read its payment to district 0, the staff tools
// of district 0 stop too. In --control the console has read the payment.
import { Cluster, IS_CONTROL, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const [ada, payer] = await cluster.connectClients("ada", "payer");
await teleportPlayer(payer, 1900, 1900);
if (!IS_CONTROL) cluster.sendSignal("console", "SIGSTOP");
await sleep(500); // The replicas answer its outstanding requests.
await requireOk(payer.actions.remotePay(ada.self.id, 1));
await waitUntil("the payment arrives", () => ada.privateState.balance === 501);
if (IS_CONTROL) await cluster.waitForHistory(ada);
await cluster.stopProcesses(cluster.listReplicaNames(1));
cluster.sendSignal("console", "SIGCONT");
expectEqual("the status of a staff command in district 0", (await cluster.callApi("revive", { account: "ada" })).status, 200);
expectEqual("the balance that the console shows", (await cluster.requireApi("object?object=ada")).balance, 501);
await cluster.stopProcesses("console");
cluster.startProcesses("console");
await waitUntil("the restarted console shows the payment", async () => (await cluster.requireApi("object?object=ada").catch(() => null))?.balance === 501);
cluster.startProcesses(cluster.listReplicaNames(1));
await cluster.waitForHistory(ada);

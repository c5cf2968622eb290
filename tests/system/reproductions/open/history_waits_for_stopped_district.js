// If shard 1 stops before the console has read its payment to district 0, the history of district 0 stops too.
// In --control the console has read the payment.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, requireCommand, requireOk, sleep, teleportPlayer, waitUntil } from "../harness/index.js";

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
await requireOk(ada.actions.chat("during the outage"));
const hasChat = async () => (await requireCommand("history", "ada", cluster.directory)).includes("during the outage");
expectEqual("whether the history has the chat of district 0", await pollCondition(hasChat, 8000), true);

// An item is sent from district 1 just before that stops. The console compares the epochs of its two different holders, so
// `object` names the former holder, and later has status 503. In --control the console has read the sending.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: '[types.ring]\nkind = "item"' });
const [recipient, sender] = await cluster.connectClients("recipient", "sender");
const ring = await callAction(sender, "mint", { type: "ring" });
await teleportPlayer(sender, 1900, 1900);
await cluster.waitUntilConsoleShowsShard("sender", 1);
await cluster.waitForHistory(sender);
if (!IS_CONTROL) cluster.sendSignal("console", "SIGSTOP");
await sleep(500); // The replicas answer its outstanding requests.
await requireOk(sender.actions.remoteGive(recipient.self.id, ring));
await waitUntil("the ring arrives", () => recipient.privateState.inventory.length === 1);
if (IS_CONTROL) await cluster.waitForHistory(recipient);
await cluster.stopProcesses(cluster.listReplicaNames(1));
cluster.sendSignal("console", "SIGCONT");
await waitUntil("the console shows the recipient's ring", async () => (await cluster.requireApi("object?object=recipient")).contents.length === 1);
const { status, body } = await cluster.callApi(`object?object=id:${ring}`);
expectEqual("the status and the ring's holder", [status, body.holders?.[0].id], [200, String(recipient.self.id)]);

// Shard 1 loses a payment between two other players. Shard 0, which has the service character and Ada, loses nothing. While the gateway
// hangs, an `invoke` for Ada gets status 202. `restore --from-replicas` gives that order the result UNKNOWN although it has never
// run, so its repetition never pays. In --control the unrelated payment goes the other way, so the gap has no lost sending.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: PAYMENT_SCRIPT });
const [ada, carl, dora] = await cluster.connectClients("ada", "carl", "dora");
await teleportPlayer(dora, 1900, 50);
await cluster.waitUntilConsoleShowsShard("dora", 1);
await cluster.requireApi("announce", { text: "Welcome" });
const sendOrder = () => cluster.callApi("invoke", { account: "ada", action: "pay" }, { "Idempotency-Key": "order-1" });
await forceRecovery(cluster, 1, false, async () => {
  await requireOk(IS_CONTROL ? carl.actions.remotePay(dora.self.id, 1) : dora.actions.remotePay(carl.self.id, 1));
  await sleep(1500);
  cluster.sendSignal("gateway-0", "SIGSTOP");
  assert.equal((await sendOrder()).status, 202);
});
for (const client of [ada, carl, dora]) client.abortSession();
console.log(await restoreInPlace(cluster));
await cluster.waitForConsole();
await waitUntil("the repeated request has a result", async () => ![202, 503].includes((await sendOrder()).status));
console.log(await sendOrder());
const client = await cluster.connectClient("ada");
await sleep(2000);
expectEqual("Ada's balance after an order of 100", client.privateState.balance, 600);

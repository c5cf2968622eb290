// A shop mints one painting each for Bob and Carl in district 1, and Bob travels to district 0. A forced recovery of shard 1 loses all
// that. `restore --from-replicas` omits Bob's order, because he has left with its painting. It counts that painting again, and cancels
// Carl's order, which keeps the result OK and its key. In --control Bob's order is for a statue.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: '[types.painting]\nkind = "item"\n[types.statue]\nkind = "item"' });
const [bob, carl] = await cluster.connectClients("bob", "carl");
for (const client of [bob, carl]) await teleportPlayer(client, 1900, 50);
for (const account of ["bob", "carl"]) await cluster.waitUntilConsoleShowsShard(account, 1);
await cluster.requireApi("announce", { text: "Welcome" });
const sendOrder = (account, type) => cluster.callApi("mint", { account, type, reason: "shop" }, { "Idempotency-Key": `order-${account}` });
await forceRecovery(cluster, 1, false, async () => {
  assert.equal((await sendOrder("bob", IS_CONTROL ? "statue" : "painting")).body.result, "OK");
  assert.equal((await sendOrder("carl", "painting")).body.result, "OK");
  await teleportPlayer(bob, 50, 50);
  await callAction(bob, "ping");
  await cluster.waitUntilConsoleShowsShard("bob", 0);
  await cluster.stopProcesses("console", "SIGTERM");
});
for (const client of [bob, carl]) client.abortSession();
console.log(await restoreInPlace(cluster));
await cluster.waitForConsole();
const { body } = await waitUntil("the repeated request has a result", async () => {
  const response = await sendOrder("carl", "painting");
  return ![202, 503].includes(response.status) && response;
});
const clients = await cluster.connectClients("bob", "carl");
await sleep(3000);
expectEqual(`the item counts of Bob and Carl, whose order has the result ${body.result},`, clients.map(({ privateState }) => privateState.inventory.length), [1, 1]);

// The console mints one painting for Bob in district 1, who sends it to Ada in district 0. A forced recovery of shard 1 loses both
// records. `restore --from-replicas` keeps Ada's painting and delivers the `mint` again, so one order has made two paintings.
// With --first-shard the districts are swapped: the repair frees the order's key, and the shop's repeated request mints again.
// In --control Bob keeps the painting, and sends 1 cash instead.
// Variants: --first-shard
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, expectEqual, hasOption, requireCommand, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const lostShard = hasOption("--first-shard") ? 0 : 1;
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: '[types.painting]\nkind = "item"' });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(lostShard === 0 ? ada : bob, 1900, 50);
await cluster.waitUntilConsoleShowsShard(lostShard === 0 ? "ada" : "bob", 1);
await cluster.requireApi("announce", { text: "Welcome" });
const sendOrder = () => cluster.callApi("mint", { account: "bob", type: "painting", reason: "shop" }, { "Idempotency-Key": "order-1" });
await forceRecovery(cluster, lostShard, false, async () => {
  assert.equal((await sendOrder()).body.result, "OK");
  const item = await waitUntil("Bob has the painting", () => bob.privateState.inventory[0]);
  await requireOk(IS_CONTROL ? bob.actions.remotePay(ada.self.id, 1) : bob.actions.remoteGive(ada.self.id, item.id));
  await waitUntil("the gift has arrived", () => ada.privateState.inventory.length === 1 || ada.privateState.balance === 501);
  await cluster.stopProcesses("console", "SIGTERM");
});
for (const client of [ada, bob]) client.abortSession();
console.log(await restoreInPlace(cluster));
await cluster.waitForConsole();
if (lostShard === 0) await waitUntil("the repeated request has a result", async () => ![202, 503].includes((await sendOrder()).status));
await cluster.connectClients("ada", "bob");
await sleep(3000);
const file = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", file);
expectEqual("the number of paintings after one order", Number(execFileSync("sqlite3", [file, "SELECT count(*) FROM objects WHERE type = 'painting'"])), 1);

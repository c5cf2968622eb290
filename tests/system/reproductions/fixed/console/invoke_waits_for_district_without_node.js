// The console reports that a district has no node, yet sends an invoke whose target is there. That delays a kick in a
// healthy district. --control omits the invoke.
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: PAYMENT_SCRIPT });
const [, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 1900);
await cluster.requireApi("revive", { account: "bob" });
await cluster.waitForHistory(bob);
await cluster.stopProcesses("node-1");
await waitUntil("the console detects the outage", async () =>
  (await cluster.requireApi("status")).problems.includes("shard 1 has no simulation node"));

if (!IS_CONTROL) cluster.callApi("invoke", { action: "pay", account: "bob" }, { "Idempotency-Key": "order-1" });
await sleep(1000);
expectEqual("the status of a kick in district 0", (await cluster.callApi("kick", { account: "ada", reason: "Spam" })).status, 200);

// A console that restarts during a district's outage sends an invoke whose target is there, although it has detected
// the outage. That delays a kick in a healthy district. --control omits the restart.
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, hasOption, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: PAYMENT_SCRIPT });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 1900);
await cluster.requireApi("revive", { account: "bob" });
await cluster.waitForHistory(bob);
await cluster.waitForHistory(ada);
await cluster.stopProcesses(cluster.listReplicaNames(1));
if (!IS_CONTROL) {
  await cluster.stopProcesses("console", hasOption("--sigterm") ? "SIGTERM" : "SIGKILL");
  cluster.startProcesses("console");
}
await waitUntil("the console detects the outage", async () =>
  (await cluster.callApi("object?object=bob").catch(() => null))?.body.error === "shard 1 has no reachable leader");
await cluster.requireApi("revive", { account: "ada" });

const invocation = cluster.callApi("invoke", { action: "pay", account: "bob" }, { "Idempotency-Key": "order-1" });
await sleep(1000);
const kick = await cluster.callApi("kick", { account: "ada", reason: "Spam" });
expectEqual("the pair of statuses of the invoke and the kick", [(await invocation).status, kick.status], [503, 200]);

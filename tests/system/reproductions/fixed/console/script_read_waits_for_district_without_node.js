// While district 1 has replicas but no simulation node, an invoke whose script reads a player there
// delays a later kick in district 0 for 20 s. --control stops the replicas of shard 1 instead of its node.
import { Cluster, IS_CONTROL, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const script = `nimbara.define_action("read_balance", function(_, player) return player.balance end, { is_privileged = true })`;
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script });
const [, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 1900);
await cluster.waitUntilConsoleShowsShard("bob", 1);
await cluster.requireApi("announce", { text: "The console logs in" });
await cluster.stopProcesses(IS_CONTROL ? cluster.listReplicaNames(1) : "node-1");
await sleep(7000); // An outage counts after 5 s.
cluster.callApi("invoke", { action: "read_balance", arguments: { object: String(bob.self.id) } }, { "Idempotency-Key": "read-1" });
await waitUntil("the invoke is saved", async () => (await cluster.requireApi("log?command=invoke")).operations.length > 0);
expectEqual("the status of a kick in district 0", (await cluster.callApi("kick", { account: "ada", reason: "Spam" })).status, 200);

// An invoke whose script reads an object in a stopped district, other than its target, delays a later kick
// in a healthy district. --control omits the invoke.
import { Cluster, IS_CONTROL, expectEqual, teleportPlayer, waitUntil } from "../../harness/index.js";

const script = `nimbara.define_action("read_balance", function(_, player) return player.balance end, { is_privileged = true })`;
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 1900);
await cluster.requireApi("revive", { account: "bob" });
await cluster.waitForHistory(ada);
await cluster.stopProcesses(cluster.listReplicaNames(1));
if (!IS_CONTROL) {
  cluster.callApi("invoke", { action: "read_balance", arguments: { object: String(bob.self.id) } }, { "Idempotency-Key": "read-1" });
  await waitUntil("the invoke is saved", async () => (await cluster.requireApi("log?command=invoke")).operations.length > 0);
}
expectEqual("the status of a kick in district 0", (await cluster.callApi("kick", { account: "ada", reason: "Spam" })).status, 200);

// An invoked staff action that teleports its actor, such as a "go to player" command, moves the
// console's character into district 1. A later outage there blocks every staff command. --control goes to a player of district 0.
import { Cluster, IS_CONTROL, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const script = `nimbara.define_action("go_to", function(actor, _, target) nimbara.teleport(actor, target) end,
  { is_privileged = true, allows_remote_target = true })`;
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script });
const [, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 1900);
await cluster.waitUntilConsoleShowsShard("bob", 1);
await cluster.requireApi("invoke", { action: "go_to", account: IS_CONTROL ? "ada" : "bob" });
await cluster.requireApi("announce", { text: "A later operation" });
await sleep(2000); // The service character moves to its district in this time.
await cluster.stopProcesses(cluster.listReplicaNames(1));
expectEqual("the status of a kick in district 0", (await cluster.callApi("kick", { account: "ada", reason: "Spam" })).status, 200);

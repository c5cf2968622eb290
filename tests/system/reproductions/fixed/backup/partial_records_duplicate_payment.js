// Ada sends 100 and a ring to Bob in district 1. A follower of shard 0 stops. Bob travels to district 0, and burns the ring there. A forced
// recovery of shard 1 loses its part of this, and the other two replicas of shard 0 trim theirs. `restore --from-replicas` reads the sendings
// from the stopped follower, but not Bob's arrival, so it delivers both again. The log sizes are reduced.
// --control removes the stopped follower's directory before the repair.
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, growLog, restoreInPlace } from "../../harness/recovery.js";

const script = 'nimbara.define_action("burn_ring", function(player) nimbara.burn_item(nimbara.find_item(player, "ring"), player) end)';
const cluster = await Cluster.start({ shardCount: 2, script, tables: '[types.ring]\nkind = "item"', configureProcesses(stoppedCluster) {
  const options = ["--segment-size", 65_536, "--checkpoint-interval", 131_072, "--retained-log-size", 262_144, "--reader-log-size", 262_144];
  for (const name of stoppedCluster.listReplicaNames(0)) stoppedCluster.commandLines.get(name).push(...options);
} });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await cluster.waitForVoters(0, 3);
await teleportPlayer(bob, 1900, 50);
const ring = await callAction(ada, "mint", { type: "ring" });
let stoppedName;
await forceRecovery(cluster, 1, false, async () => {
  await requireOk(ada.actions.remotePay(bob.self.id, 100));
  await requireOk(ada.actions.remoteGive(bob.self.id, ring));
  await waitUntil("Bob has the goods", () => bob.privateState.inventory.length === 1 && bob.privateState.balance === 600);
  await sleep(500);
  const leaderName = await cluster.findLeaderName(0);
  stoppedName = cluster.listReplicaNames(0).find((name) => name !== leaderName);
  await cluster.stopProcesses(stoppedName);
  await teleportPlayer(bob, 60, 50);
  await callAction(bob, "burn_ring");
});
await growLog(ada, 1024);
for (const client of [ada, bob]) client.abortSession();
if (IS_CONTROL) cluster.eraseDisks(stoppedName);
console.log(await restoreInPlace(cluster));
await cluster.connectClients("ada", "bob");
await sleep(3000);
const file = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", file);
const queryNumber = (sql) => Number(execFileSync("sqlite3", [file, sql]));
expectEqual("the city's money and its number of rings",
  [queryNumber("SELECT sum(balance) FROM objects"), queryNumber("SELECT count(*) FROM objects WHERE type = 'ring'")], [1000, 0]);

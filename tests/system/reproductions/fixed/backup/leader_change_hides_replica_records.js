// Ada sends a ring to Bob in district 1, and Carl travels there. A forced recovery of shard 1 loses both imports. A follower of shard 0
// then stops, with both transfers after its checkpoint, and the other two trim them. The operator stops shard 0's leader with SIGTERM,
// which transfers the leadership. `restore --from-replicas` then ignores the follower's records, and loses the ring and Carl.
// The log sizes are reduced. --control stops shard 0 with SIGKILL, so without a new leader.
import { execFileSync } from "node:child_process";
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, growLog, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.ring]\nkind = "item"', configureProcesses(stoppedCluster) {
  const options = ["--segment-size", 65_536, "--checkpoint-interval", 131_072, "--retained-log-size", 262_144, "--reader-log-size", 262_144];
  for (const name of stoppedCluster.listReplicaNames(0)) stoppedCluster.commandLines.get(name).push(...options);
} });
const [ada, bob, carl] = await cluster.connectClients("ada", "bob", "carl");
await cluster.waitForVoters(0, 3);
await teleportPlayer(bob, 1900, 50);
const ring = await callAction(ada, "mint", { type: "ring" });
const carlId = carl.self.id;
await forceRecovery(cluster, 1, false, async () => {
  await requireOk(ada.actions.remoteGive(bob.self.id, ring));
  await waitUntil("Bob has the ring", () => bob.privateState.inventory.length === 1);
  await teleportPlayer(carl, 1900, 60);
  await callAction(carl, "ping");
});
const leaderName = await cluster.findLeaderName(0);
const [stoppedName, successorName] = cluster.listReplicaNames(0).filter((name) => name !== leaderName);
const { term } = await cluster.fetchStatus(0);
await cluster.stopProcesses(stoppedName, "SIGTERM");
await growLog(ada, 1024);
for (const client of [ada, bob, carl]) client.abortSession();
assert.equal((await cluster.fetchStatus(0)).term, term);
if (IS_CONTROL) {
  await cluster.stopProcesses([leaderName, successorName]);
} else {
  await cluster.stopProcesses(leaderName, "SIGTERM");
  await sleep(1000);
}
console.log(await restoreInPlace(cluster));
const file = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", file);
const hasObject = (id) => Number(execFileSync("sqlite3", [file, `SELECT count(*) FROM objects WHERE id = ${id}`])) === 1;
expectEqual("whether the repaired city has the ring and Carl", [hasObject(ring), hasObject(carlId)], [true, true]);

// Ada sends a ring to Bob in district 1, and Carl travels there. A forced recovery of shard 1 loses both imports. District 0 keeps running,
// and changes its leader, which alone had kept a checkpoint from before them. `restore --from-replicas` loses the ring and Carl's character.
// The sizes are 1/256 of the defaults. In --control district 0 stays idle after the recovery.
import assert from "node:assert/strict";
import fs from "node:fs";
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, growLog, restoreInPlace, shrinkLog } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: '[types.ring]\nkind = "item"', configureProcesses: (stoppedCluster) => shrinkLog(stoppedCluster, 0) });
const [ada, bob, carl] = await cluster.connectClients("ada", "bob", "carl");
await teleportPlayer(bob, 1900, 50);
await growLog(ada, 2048);
await cluster.waitForHistory(ada);
const ring = await callAction(ada, "mint", { type: "ring" });
const carlId = carl.self.id;
await forceRecovery(cluster, 1, false, async () => {
  await requireOk(ada.actions.remoteGive(bob.self.id, ring));
  await waitUntil("Bob has the ring", () => bob.privateState.inventory.length === 1);
  await teleportPlayer(carl, 1900, 60);
  await callAction(carl, "ping");
  await cluster.stopProcesses("console", "SIGTERM");
});
if (!IS_CONTROL) {
  await growLog(ada, 768);
  const leaderName = await cluster.findLeaderName(0);
  await cluster.stopProcesses(leaderName, "SIGTERM");
  cluster.startProcesses(leaderName);
  await cluster.waitForVoters(0, 3);
  await growLog(ada, 768);
}
for (const client of [ada, bob, carl]) client.abortSession();
await cluster.stopProcesses([0, 1].flatMap((shard) => cluster.listReplicaNames(shard)), "SIGTERM");
fs.rmSync(`${cluster.directory}/history`, { recursive: true });
const output = await restoreInPlace(cluster);
assert.equal(output.includes("every lost transfer from shard 0 to shard 1"), !IS_CONTROL, output);
const file = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", file);
const hasObject = (id) => Number(execFileSync("sqlite3", [file, `SELECT count(*) FROM objects WHERE id = ${id}`])) === 1;
expectEqual("whether the repaired city has the ring and Carl", [hasObject(ring), hasObject(carlId)], [true, true]);

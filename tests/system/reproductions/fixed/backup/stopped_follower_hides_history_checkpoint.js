// One follower of shard 0 has been down for a while. Ada sends a ring to Bob in district 1, and Carl travels there. A forced recovery of
// shard 1 loses both imports. The history's checkpoint and two replicas' segments have both transfers, but the old records of the stopped
// follower make `restore --from-replicas` skip that checkpoint, so it loses the ring and Carl. The sizes are 1/256 of the defaults.
// --control removes the stopped follower's directory before the repair.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, growLog, removeKeptCheckpoints, restoreInPlace, shrinkLog } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: '[types.ring]\nkind = "item"', configureProcesses: (stoppedCluster) => shrinkLog(stoppedCluster, 0) });
await cluster.waitForVoters(0, 3);
const leaderName = await cluster.findLeaderName(0);
const [stoppedName] = cluster.listReplicaNames(0).filter((name) => name !== leaderName);
const names = cluster.listReplicaNames(0).filter((name) => name !== stoppedName);
const [ada, bob, carl] = await cluster.connectClients("ada", "bob", "carl");
await teleportPlayer(bob, 1900, 50);
await cluster.stopProcesses(stoppedName);
await growLog(ada, 2048);
await cluster.waitForHistory(ada);
const ring = await callAction(ada, "mint", { type: "ring" });
const carlId = carl.self.id;
const marker = randomBytes(16).toString("hex");
await forceRecovery(cluster, 1, false, async () => {
  await callAction(ada, "ping", marker);
  await requireOk(ada.actions.remoteGive(bob.self.id, ring));
  await waitUntil("Bob has the ring", () => bob.privateState.inventory.length === 1);
  await teleportPlayer(carl, 1900, 60);
  await callAction(carl, "ping");
  await cluster.stopProcesses("console", "SIGTERM");
});
await growLog(ada, 768);
for (const client of [ada, bob, carl]) client.abortSession();
await cluster.stopProcesses([...names, ...cluster.listReplicaNames(1)], "SIGTERM");
if (IS_CONTROL) cluster.eraseDisks(stoppedName);
for (const name of names) {
  const directory = `${cluster.directory}/data/${name}`;
  const segments = fs.readdirSync(directory).filter((file) => file.endsWith(".segment"));
  assert.ok(segments.some((file) => fs.readFileSync(`${directory}/${file}`).includes(marker)), `${name} has trimmed the record before the gift`);
}
await removeKeptCheckpoints(cluster, 0);
console.log(await restoreInPlace(cluster));
const file = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", file);
const hasObject = (id) => Number(execFileSync("sqlite3", [file, `SELECT count(*) FROM objects WHERE id = ${id}`])) === 1;
expectEqual("whether the repaired city has the ring and Carl", [hasObject(ring), hasObject(carlId)], [true, true]);

// Shard 0's log has been trimmed before, as in any older city. Ada sends a ring to Bob in district 1, and Carl travels there. A forced
// recovery of shard 1 loses both imports. replica-0 of shard 0 has lost its disk too, and rejoins from a snapshot. The other two can
// replay both transfers, but `restore --from-replicas` reads only replica-0, and loses the ring, without a line, and Carl's character.
// In --control replica-2 loses its disk instead.
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, growLog, restoreInPlace, shrinkLog } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: '[types.ring]\nkind = "item"', configureProcesses: (stoppedCluster) => shrinkLog(stoppedCluster, 0) });
const [ada, bob, carl] = await cluster.connectClients("ada", "bob", "carl");
await teleportPlayer(bob, 1900, 50);
await growLog(ada, 2048);
await cluster.waitForHistory(ada);
await cluster.stopProcesses(cluster.listReplicaNames(0), "SIGTERM"); // A replica also keeps recent entries in memory.
cluster.startProcesses(cluster.listReplicaNames(0));
const ring = await callAction(ada, "mint", { type: "ring" });
const carlId = carl.self.id;
await forceRecovery(cluster, 1, false, async () => {
  await requireOk(ada.actions.remoteGive(bob.self.id, ring));
  await waitUntil("Bob has the ring", () => bob.privateState.inventory.length === 1);
  await teleportPlayer(carl, 1900, 60);
  await callAction(carl, "ping");
  await cluster.stopProcesses("console", "SIGTERM");
});
const replacedName = IS_CONTROL ? "replica-2" : "replica-0";
await cluster.stopProcesses(replacedName);
cluster.eraseDisks(replacedName);
cluster.startProcesses(replacedName);
await cluster.waitForVoters(0, 3);
for (const client of [ada, bob, carl]) client.abortSession();
await cluster.stopProcesses(["node-0", "node-1", "gateway-0"]);
await sleep(3000); // The replicas' logs end at the same index.
console.log(await restoreInPlace(cluster));
const file = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", file);
const hasObject = (id) => Number(execFileSync("sqlite3", [file, `SELECT count(*) FROM objects WHERE id = ${id}`])) === 1;
expectEqual("whether the repaired city has the ring and Carl", [hasObject(ring), hasObject(carlId)], [true, true]);

// Shard 1's wall clock is 5 s ahead. `restore --at T` prints "may lack any change after T", although payments of district 1 that were confirmed
// in the 5 s before T are missing. --control has no clock skew.
import fs from "node:fs";
import { awaitRestorableTime, defineContinuousBackup, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectAtMost, requireCommand, requireOk, sleep, teleportPlayer } from "../../harness/index.js";
import { preloadClockLibrary, setClockOffset } from "../../harness/wall_clock.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, configureProcesses(stoppedCluster) {
  preloadClockLibrary(stoppedCluster);
  const skewedNames = [...stoppedCluster.listReplicaNames(1), "node-1"];
  for (const name of stoppedCluster.commandLines.keys()) if (!skewedNames.includes(name)) stoppedCluster.environments.delete(name);
  setClockOffset(stoppedCluster, IS_CONTROL ? 0 : 5000);
} });
const backupDirectory = defineContinuousBackup(cluster);
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1800, 1800);
await startBackup(cluster);
const paymentTimes = [];
for (let count = 0; count < 50; ++count) {
  await requireOk(bob.actions.remotePay(ada.self.id, 1));
  await sleep(200);
  paymentTimes.push(Date.now());
}
const time = await awaitRestorableTime(backupDirectory, 100);
cluster.environments.clear();
await cluster.stopAllProcesses();
fs.rmSync(cluster.directory, { recursive: true });
const output = await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways, "--at", time);
console.log(time, output);
cluster.startProcesses([...cluster.commandLines.keys()].filter((name) => name !== "backup"));
await cluster.waitForConsole();
await sleep(2000);
const restoredCount = Number((await cluster.requireApi("object?object=ada")).balance) - 500;
const claimedTime = Date.parse(output.match(/(?:may lack any change after|as of) ([^\s,]+)/)[1]);
expectAtMost("the number of missing payments from before the printed time", paymentTimes.filter((paymentTime) => paymentTime < claimedTime).length - restoredCount, 0);

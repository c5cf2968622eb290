// In a city for one player, ada logs out in district 1, whose wall clock is 3 s ahead, and bob then logs in in district 0. A restore
// to a time just after that has both online. --control has no clock skew. It needs the built library of tools/interposer.
import assert from "node:assert/strict";
import fs from "node:fs";
import { awaitRestorableTime, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectAtMost, sleep, teleportPlayer } from "../../harness/index.js";
import { preloadClockLibrary, setClockOffset } from "../../harness/wall_clock.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: "[players]\nmax_player_count = 1", configureProcesses(stoppedCluster) {
  preloadClockLibrary(stoppedCluster);
  assert.ok(fs.existsSync(stoppedCluster.environments.get("node-1").LD_PRELOAD), "the interposer is not built; set NIMBARA_INTERPOSER");
  const skewedNames = [...stoppedCluster.listReplicaNames(1), "node-1"];
  for (const name of stoppedCluster.commandLines.keys()) if (!skewedNames.includes(name)) stoppedCluster.environments.delete(name);
  setClockOffset(stoppedCluster, IS_CONTROL ? 0 : 3000);
} });
const backupDirectory = defineContinuousBackup(cluster);
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1800, 1800);
await startBackup(cluster);
await sleep(4000);
await ada.logout();
await cluster.connectClient("bob");
const time = await awaitRestorableTime(backupDirectory, 100);
cluster.environments.clear();
await restoreCluster(cluster, backupDirectory, "--at", time);
await sleep(3000);
expectAtMost("the number of online players", (await cluster.requireApi("players")).players.length, 1);

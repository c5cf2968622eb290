// A forced recovery leaves a shard fenced, and one of the lost disks then returns with every lost record. With its copy in
// data/, `restore --from-replicas` still takes the fenced log, whose term is higher, and loses a player with all of its goods.
// --control moves the fenced shard's own data directories away, so that only the returned disk is read.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({
  shardCount: 2,
  script: `nimbara.define_action("earn", function(player) nimbara.mint_money(player, 1000) end)
nimbara.define_action("get_balance", function(player) return player.balance end)`,
});
const client = await cluster.connectClient("ada");
await callAction(client, "earn");
await forceRecovery(cluster, 1, false, async () => {
  const leaderName = await cluster.findLeaderName(1);
  await teleportPlayer(client, 1500, 500);
  await sleep(1500);
  await cluster.stopProcesses(leaderName);
  fs.cpSync(`${cluster.directory}/data/${leaderName}`, `${cluster.directory}/returned-disk`, { recursive: true });
});
client.abortSession();
await cluster.stopAllProcesses();
fs.renameSync(`${cluster.directory}/returned-disk`, `${cluster.directory}/data/returned-disk`);
if (IS_CONTROL) cluster.eraseDisks(cluster.listReplicaNames(1));
console.log(await restoreInPlace(cluster));
expectEqual("the player's balance", await callAction(await cluster.connectClient("ada"), "get_balance"), 1500);

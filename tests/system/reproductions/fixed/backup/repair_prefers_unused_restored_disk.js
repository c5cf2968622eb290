// A restore leaves the first data directories in data/, and the operator runs the replicas on copies of them. Later the stopped
// replicas' directories are copied back under other names. `restore --from-replicas` takes an unused directory, whose state
// still has the former log's term, and loses every change since the first restore.
// --control omits the leader changes before the backup, so the former term is not higher.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, sleep } from "../../harness/index.js";
import { restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ script: `
nimbara.define_action("earn", function(player) nimbara.mint_money(player, 1000) end)
nimbara.define_action("get_balance", function(player) return player.balance end)` });
await (await cluster.connectClient("ada")).logout();
for (let count = 0; count < (IS_CONTROL ? 0 : 5); ++count) {
  await cluster.waitForVoters(0, 3);
  const leaderName = await cluster.findLeaderName();
  await cluster.stopProcesses(leaderName, "SIGTERM");
  cluster.startProcesses(leaderName);
  await sleep(700);
}
await (await cluster.connectClient("ada")).logout();
const backupDirectory = `${cluster.directory}/first-backup`;
await requireCommand("backup", cluster.directory, "-o", backupDirectory);
await cluster.stopAllProcesses();
const restoredDirectory = `${cluster.directory}/first-restore`;
await requireCommand("restore", backupDirectory, restoredDirectory, "--replicas", cluster.replicas, "--gateways", cluster.gateways);
for (const name of fs.readdirSync(restoredDirectory)) {
  fs.rmSync(`${cluster.directory}/${name}`, { recursive: true, force: true });
  fs.renameSync(`${restoredDirectory}/${name}`, `${cluster.directory}/${name}`);
}
fs.cpSync(`${cluster.directory}/data/replica-0`, `${cluster.directory}/data/unused`, { recursive: true });
cluster.startProcesses([...cluster.commandLines.keys()]);

const client = await cluster.connectClient("ada");
await callAction(client, "earn");
await client.logout();
console.log(await restoreInPlace(cluster));
expectEqual("the player's balance", await callAction(await cluster.connectClient("ada"), "get_balance"), 1500);

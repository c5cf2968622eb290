// After a restore, a shard's leader sends the former log's term until its first record is applied. The other shard saves
// that term as an observation, and its node repeats it after the next query. The new log has a lower term, so the history
// and the webhooks wait for it without end. The replicas of shard 1 have a round trip of 120 ms.
// --control omits the leader changes before the backup, so both logs have the same term.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireCommand, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: `
nimbara.define_action("count_players", function() return #nimbara.list_online_players() end)` });
const client = await cluster.connectClient("ada");
for (const x of [1900, 50]) {
  await teleportPlayer(client, x, 50);
  await cluster.waitUntilConsoleShowsShard("ada", x > 1000 ? 1 : 0);
}
await client.logout();
for (let count = 0; count < (IS_CONTROL ? 0 : 6); ++count) {
  await cluster.waitForVoters(1, 3);
  const leaderName = await cluster.findLeaderName(1);
  await cluster.stopProcesses(leaderName, "SIGTERM");
  cluster.startProcesses(leaderName);
  await sleep(700);
}
console.log(`before the backup, shard 1 has term ${(await cluster.fetchStatus(1)).term}`);
const backupDirectory = `${cluster.directory}/first-backup`;
await requireCommand("backup", cluster.directory, "-o", backupDirectory);

const delayMs = Number(process.env.DELAY_MS ?? 60);
if (delayMs > 0) for (const name of cluster.listReplicaNames(1)) (await cluster.addProxies(name, 1)).setDelay(delayMs);
// The link to shard 0 must open before the first record is committed, so the restore is repeated until it has.
for (let attempt = 1; attempt <= (IS_CONTROL ? 2 : 8); ++attempt) {
  await cluster.stopAllProcesses();
  const restoredDirectory = `${cluster.directory}/restored-${attempt}`;
  await requireCommand("restore", backupDirectory, restoredDirectory, "--replicas", cluster.replicas, "--gateways", cluster.gateways);
  for (const name of fs.readdirSync(restoredDirectory)) {
    fs.rmSync(`${cluster.directory}/${name}`, { recursive: true, force: true });
    fs.renameSync(`${restoredDirectory}/${name}`, `${cluster.directory}/${name}`);
  }
  cluster.startProcesses([...cluster.listReplicaNames(0), "node-0"]);
  await sleep(3000);
  cluster.startProcesses([...cluster.commandLines.keys()].filter((name) => !cluster.isRunning(name)));
  const { term } = await cluster.fetchStatus(1);
  await sleep(1500);
  const observedTerm = (await cluster.fetchStatus(0)).shard_sequences[0].observed_term;
  console.log(`after restore ${attempt}, shard 1 has term ${term}, and shard 0 has observed term ${observedTerm}`);
  if (Number(observedTerm) > Number(term)) break;
}

await cluster.waitForConsole();
const restoredClient = cluster.startClient("ada");
await restoredClient.ready;
await callAction(restoredClient, "count_players");
await restoredClient.actions.chat("after the query");
const hasChatEntry = async () => JSON.stringify(await cluster.callApi("history?object=ada")).includes("after the query");
expectEqual("whether the history has the chat within 20 s", await pollCondition(hasChatEntry, 20_000), true);

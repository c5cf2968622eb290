// A user chats in district 1, returns to district 0, and is erased. Shard 0's log is then trimmed, while the quieter shard 1 keeps its own.
// A rebuilt history has the user's chat and name again, although erasures.txt lists the user. --control omits the trimming.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const TEXT = "My address is 12 Mill Lane";
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, configureProcesses(stoppedCluster) {
  // These sizes stand for the default ones, which need 400 MiB of records.
  const options = ["--segment-size", "--checkpoint-interval", "--retained-log-size", "--reader-log-size"].flatMap((option) => [option, 262_144]);
  for (const name of stoppedCluster.listReplicaNames(0)) stoppedCluster.commandLines.get(name).push(...options);
}, script: 'nimbara.define_action("write", function() for _ = 1, 20 do nimbara.emit_event("filler", string.rep("x", 8000)) end end)' });
const [ada, bob, cyd] = await cluster.connectClients("ada", "bob", "cyd");
for (const client of [ada, bob]) await teleportPlayer(client, 1800, 1800);
await requireOk(ada.actions.chat(TEXT));
await teleportPlayer(ada, 50, 50);
await cluster.waitUntilConsoleShowsShard("ada", 0);
await requireCommand("staff", "erase", "ada", cluster.directory);
async function countEntries() {
  await cluster.waitForHistory(bob);
  const { entries } = await cluster.requireApi(`history?object=id:${ada.self.id}&limit=10000`);
  return entries.filter((entry) => JSON.stringify(entry).includes(TEXT)).length;
}
expectEqual("the number of entries with the text after the erasure", await countEntries(), 0);
for (let count = 0; count < (IS_CONTROL ? 0 : 15); ++count) await callAction(cyd, "write");
await sleep(1000);
await cluster.restartConsole(async () => {
  fs.rmSync(`${cluster.directory}/history`, { recursive: true });
  await cluster.stopProcesses(cluster.listReplicaNames(0), "SIGTERM"); // They also keep recent entries in memory.
  cluster.startProcesses(cluster.listReplicaNames(0));
  await cluster.waitForVoters(0, 3);
});
expectEqual("the number of entries with the text in the rebuilt history", await countEntries(), 0);

// A replica with --archive-directory restarts on an older copy of its data directory, which storage.md calls safe. It reuses segment
// numbers, and overwrites the archived segments, so saved records vanish from its archive, and `dump` exits with 0 without them.
// --control restarts it on its current disk.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, runCommand, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ configureProcesses(stoppedCluster) {
  for (const name of stoppedCluster.listReplicaNames(0)) {
    stoppedCluster.commandLines.get(name).push("--archive-directory", `${stoppedCluster.directory}/archive`,
      "--segment-size", 65536, "--checkpoint-interval", 65536, "--retained-log-size", 65536);
  }
}, script: 'nimbara.define_action("write", function(_, text) nimbara.emit_event(text, string.rep("x", 8000)) end)' });
const clients = await cluster.connectClients("ada", "bob", "cyd", "dan");
const writeRecords = (name, roundCount) => Promise.all(clients.map(async (client) => {
  for (let round = 0; round < roundCount; ++round) await callAction(client, "write", name);
}));
await cluster.waitForVoters(0, 3);
const leaderName = await cluster.findLeaderName();
const name = cluster.listReplicaNames(0).find((candidate) => candidate !== leaderName);
const [dataDirectory, copyDirectory] = [`${cluster.directory}/data/${name}`, `${cluster.directory}/copy`];
async function restartReplicas(runWhileStopped) {
  await cluster.stopProcesses(cluster.listReplicaNames(0), "SIGTERM");
  const result = await runWhileStopped();
  cluster.startProcesses(cluster.listReplicaNames(0));
  await sleep(500);
  await cluster.waitForVoters(0, 3);
  return result;
}
async function dumpArchive() {
  const { exitCode, stdout, stderr } = await runCommand("dump", dataDirectory, "--archive-directory", `${cluster.directory}/archive`);
  return { exitCode, stderr, eventCount: stdout.split('"name":"second"').length - 1 };
}
await writeRecords("first", 10);
await restartReplicas(() => fs.cpSync(dataDirectory, copyDirectory, { recursive: true }));
await writeRecords("second", 40);
const earlierDump = await restartReplicas(async () => {
  const dump = await dumpArchive();
  if (IS_CONTROL) return dump;
  fs.rmSync(dataDirectory, { recursive: true });
  fs.renameSync(copyDirectory, dataDirectory);
  return dump;
});
await writeRecords("third", 60);
await cluster.stopProcesses(name, "SIGTERM");
assert.equal(earlierDump.eventCount, 160);
expectEqual("the dump of the replica with its archive", await dumpArchive(), earlierDump);

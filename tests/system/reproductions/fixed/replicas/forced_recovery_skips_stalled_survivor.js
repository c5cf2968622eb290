// A forced recovery elects a lagging survivor if the current one stalls after it has connected, while the empty replicas
// still wait for the lagging one. They discard the vote requests from that wait. --control omits the stall.
import fs from "node:fs";
import { Cluster, IS_CONTROL, allocateAddress, callAction, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: `[types.character.fields]\ncounter = { type = "integer" }\n`,
  script: `nimbara.define_action("increment", function(player)
    player.fields.counter = player.fields.counter + 1
    return player.fields.counter
  end)`,
});
const client = await cluster.connectClient("alice");
await cluster.waitForVoters(0, 3);
await cluster.stopProcesses("replica-0");
for (const index of [3, 4]) {
  cluster.replicas.push(allocateAddress());
  cluster.defineReplica(`replica-${index}`, cluster.replicas[index], 0);
  cluster.startProcesses(`replica-${index}`);
  await cluster.waitForVoters(0, index, index + 1);
}
await cluster.stopProcesses("replica-3"); // Every later commit needs replica-4.
for (let count = 0; count < 20; ++count) await callAction(client, "increment");

await cluster.stopProcesses([...cluster.commandLines.keys()].filter((name) => cluster.isRunning(name)));
for (const commandLine of cluster.commandLines.values()) commandLine[commandLine.indexOf("--replicas") + 1] = cluster.replicas;
const lostNames = ["replica-1", "replica-2", "replica-3"];
for (const name of lostNames) {
  fs.rmSync(`${cluster.directory}/data/${name}`, { recursive: true });
  cluster.commandLines.get(name).push("--force-recovery");
}
cluster.writeFiles({ "replica-0.log": "" });
cluster.startProcesses("replica-0");
cluster.sendSignal("replica-0", "SIGSTOP"); // As while it loads a large checkpoint.
cluster.startProcesses(["replica-4", ...lostNames]);
await pollCondition(() => lostNames.every((name) => cluster.readLog(name).includes(`waits for ${cluster.replicas[0]};`)), 20_000);
if (!IS_CONTROL) cluster.sendSignal("replica-4", "SIGSTOP");
await sleep(1000);
cluster.sendSignal("replica-0", "SIGCONT");
if (!IS_CONTROL) await pollCondition(() => cluster.readLog("replica-0").includes("leading term"), 15_000);
await sleep(2000);
cluster.sendSignal("replica-4", "SIGCONT");
cluster.startProcesses(["node-0", "gateway-0"]);
expectEqual("the counter after 21 confirmed increments", await callAction(await cluster.connectClient("alice"), "increment"), 21);

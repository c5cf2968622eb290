// A forced recovery elects a lagging survivor whose membership lacks the current survivor, if that one needs 3 s to start.
// --control omits that delay.
import fs from "node:fs";
import { Cluster, IS_CONTROL, allocateAddress, callAction, expectEqual, sleep } from "../../harness/index.js";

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
for (let count = 0; count < 20; ++count) await callAction(client, "increment");

// Every process stops, and three of five disks are lost. replica-4 has every record.
await sleep(500);
await cluster.stopProcesses([...cluster.commandLines.keys()].filter((name) => cluster.isRunning(name)));
for (const commandLine of cluster.commandLines.values()) commandLine[commandLine.indexOf("--replicas") + 1] = cluster.replicas;
cluster.startProcesses(["replica-0", "replica-4"]);
if (!IS_CONTROL) cluster.sendSignal("replica-4", "SIGSTOP"); // As while it loads a large checkpoint.
for (const name of ["replica-1", "replica-2", "replica-3"]) {
  fs.rmSync(`${cluster.directory}/data/${name}`, { recursive: true });
  cluster.commandLines.get(name).push("--force-recovery");
  cluster.startProcesses(name);
}
await sleep(3000);
cluster.sendSignal("replica-4", "SIGCONT");
cluster.startProcesses(["node-0", "gateway-0"]);
await sleep(5000);
expectEqual("the counter after 21 confirmed increments", await callAction(await cluster.connectClient("alice"), "increment"), 21);

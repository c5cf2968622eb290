// A forced recovery elects a lagging survivor whose membership lacks the current survivor, if that one needs 3 s to start.
// --control omits that delay.
import { IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";
import { startWithLaggingReplica } from "../../harness/recovery.js";

const { cluster, client } = await startWithLaggingReplica();
for (let count = 0; count < 20; ++count) await callAction(client, "increment");

// Every process stops, and three of five disks are lost. replica-4 has every record.
await sleep(500);
await cluster.stopAllProcesses();
for (const commandLine of cluster.commandLines.values()) commandLine[commandLine.indexOf("--replicas") + 1] = cluster.replicas;
cluster.startProcesses(["replica-0", "replica-4"]);
if (!IS_CONTROL) cluster.sendSignal("replica-4", "SIGSTOP"); // As while it loads a large checkpoint.
for (const name of ["replica-1", "replica-2", "replica-3"]) {
  cluster.eraseDisks(name);
  cluster.commandLines.get(name).push("--force-recovery");
  cluster.startProcesses(name);
}
await sleep(3000);
cluster.sendSignal("replica-4", "SIGCONT");
cluster.startProcesses(["node-0", "gateway-0"]);
await sleep(5000);
expectEqual("the counter after 21 confirmed increments", await callAction(await cluster.connectClient("alice"), "increment"), 21);

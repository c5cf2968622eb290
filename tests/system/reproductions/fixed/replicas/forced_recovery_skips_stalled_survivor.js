// A forced recovery elects a lagging survivor if the current one stalls after it has connected, while the empty replicas
// still wait for the lagging one. They discard the vote requests from that wait. --control omits the stall.
import { IS_CONTROL, callAction, expectEqual, pollCondition, sleep } from "../../harness/index.js";
import { startWithLaggingReplica } from "../../harness/recovery.js";

const { cluster, client } = await startWithLaggingReplica();
await cluster.stopProcesses("replica-3"); // Every later commit needs replica-4.
for (let count = 0; count < 20; ++count) await callAction(client, "increment");

await cluster.stopAllProcesses();
for (const commandLine of cluster.commandLines.values()) commandLine[commandLine.indexOf("--replicas") + 1] = cluster.replicas;
const lostNames = ["replica-1", "replica-2", "replica-3"];
for (const name of lostNames) {
  cluster.eraseDisks(name);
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

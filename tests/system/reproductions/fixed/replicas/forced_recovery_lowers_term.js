// After a forced recovery from a survivor that is several terms behind, running nodes and gateways
// ignored the new leader. In --control the survivor has the latest term.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, pollCondition } from "../../harness/index.js";

const cluster = await Cluster.start();
await cluster.waitForVoters(0, 3);
const names = cluster.listReplicaNames(0);
const [survivorName, ...lostNames] = names;
if (!IS_CONTROL) await cluster.stopProcesses(survivorName);
for (let round = 0; round < 3; ++round) {
  await cluster.waitForVoters(0, 2, 3);
  const leaderName = await cluster.findLeaderName();
  const followerNames = names.filter((name) => name !== leaderName && cluster.isRunning(name));
  const logSize = cluster.readLog(leaderName).length;
  cluster.sendSignal(followerNames, "SIGSTOP");
  // Another replica may have become the leader meanwhile.
  await pollCondition(() => cluster.readLog(leaderName).includes("lost the quorum", logSize), 3500);
  cluster.sendSignal(followerNames, "SIGCONT");
}
await cluster.connectClient("ada");
await cluster.stopProcesses(names.filter((name) => cluster.isRunning(name)));
for (const name of lostNames) {
  cluster.eraseDisks(name);
  cluster.commandLines.get(name).push("--force-recovery");
}
cluster.startProcesses(names);
await cluster.waitForVoters(0, 3);
const client = cluster.startClient("newcomer");
expectEqual("the result of a new player's action", await awaitResultCode(client.ready.then(() => client.actions.call("ping")), 30_000), "ok");

// After a forced recovery that loses a player's last action, its session neither ends nor gets another
// result. In --control the survivor has every entry.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start();
await cluster.waitForVoters(0, 3);
const client = await cluster.connectClient("ada");
await callAction(client, "ping");
await sleep(2000);
const leaderName = await cluster.findLeaderName();
const names = cluster.listReplicaNames(0);
const survivorName = IS_CONTROL ? leaderName : names.find((name) => name !== leaderName);
if (!IS_CONTROL) await cluster.stopProcesses(survivorName);
for (let index = 0; index < 5; ++index) await callAction(client, "ping");
await cluster.stopProcesses(names.filter((name) => cluster.isRunning(name)));
for (const name of names.filter((name) => name !== survivorName)) {
  cluster.eraseDisks(name);
  cluster.commandLines.get(name).push("--force-recovery");
}
cluster.startProcesses(names);
await callAction(await cluster.connectClient("newcomer"), "ping");
const code = await awaitResultCode(client.actions.call("ping"), 35_000);
expectEqual("whether the session hangs", code === "no_result", false);

// The replicas of shard 0 move one at a time while shard 1 is down. Afterwards shard 1 dials only the former addresses,
// so a player who leaves its district never arrives. --control moves only two of the three replicas.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, runCommand, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2 });
const firstSession = await cluster.connectClient("ada");
await teleportPlayer(firstSession, 1900, 50);
await cluster.waitForObjects(1);
await firstSession.logout();

await cluster.stopProcesses(cluster.listReplicaNames(1), "SIGTERM");
// Unlike the harness's method, it accepts a shard without a leader.
cluster.fetchStatuses = async () =>
  (await runCommand("status", cluster.directory, "--json", "--timeout", 1)).stdout.split("\n").map((line) => JSON.parse(line));
for (const index of IS_CONTROL ? [0, 1] : [0, 1, 2]) await cluster.moveReplica(index);
cluster.startProcesses(cluster.listReplicaNames(1));
await cluster.waitForVoters(1, 3);

const client = await cluster.connectClient("ada");
client.actions.call("travel", { x: 50, y: 50 }).catch(() => {});
await awaitResultCode(client.actions.call("ping"), 5000);
expectEqual("the result of an action in district 0", await awaitResultCode(client.actions.call("ping"), 25_000), "ok");

// An empty replica joins another shard if a former member's address in its --replicas has passed to that shard, and
// answers before the current member in that list. --control leaves the former address unused.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2 });
const formerAddress = cluster.replicas[3];
await cluster.moveReplica(3);
if (!IS_CONTROL) {
  cluster.defineReplica("added-replica", formerAddress, 0);
  cluster.startProcesses("added-replica");
  await cluster.waitForVoters(0, 4);
}
await cluster.stopProcesses("replica-4", "SIGTERM");
cluster.eraseDisks("replica-4");
const memberNames = ["moved-replica-3", "replica-5"];
cluster.sendSignal(memberNames, "SIGSTOP"); // Forces the order of the answers.
cluster.startProcesses("replica-4");
await waitUntil("replica-4 has a data directory", () => fs.existsSync(`${cluster.directory}/data/replica-4`));
await sleep(8000);
cluster.sendSignal(memberNames, "SIGCONT");
const isEmptiedVoter = (replica) => replica.address === cluster.replicas[4] && replica.is_voter && replica.is_verified;
const { shard } = await waitUntil("replica-4 is a voter", async () =>
  (await cluster.fetchStatuses()).map(({ replicas }, shard) => ({ replicas, shard })).find(({ replicas }) => replicas.some(isEmptiedVoter)));
expectEqual("the shard of replica-4", shard, 1);

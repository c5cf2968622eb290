// While shard 0 is down, `remove-replica` removes the last replica of shard 1 that the other districts know of.
import fs from "node:fs";
import { Cluster, allocateAddress, expectEqual, requireCommand, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2 });
const formerAddresses = cluster.replicas.slice(3);
await cluster.stopProcesses(cluster.listReplicaNames(0));
const newAddresses = formerAddresses.map(allocateAddress);
for (const [index, address] of newAddresses.entries()) {
  cluster.defineReplica(`new-replica-${index}`, address, 1);
  cluster.startProcesses(`new-replica-${index}`);
}
const file = `${cluster.directory}/cluster.toml`;
fs.writeFileSync(file, formerAddresses.reduce((text, address, index) => text.replace(address, newAddresses[index]), fs.readFileSync(file, "utf8")));
await waitUntil("shard 1 has six voters", async () => {
  const { stdout } = await runCommand("status", cluster.directory, "--json", "--timeout", 1);
  return JSON.parse(stdout.split("\n")[1])?.replicas.filter((replica) => replica.is_voter && replica.is_verified).length === 6;
});
for (const address of formerAddresses.slice(1)) await requireCommand("remove-replica", address, cluster.directory);

const { stderr } = await runCommand("remove-replica", formerAddresses[0], cluster.directory);
expectEqual("whether the last removal is refused", stderr.includes("the other districts know no other replica"), true);
cluster.startProcesses(cluster.listReplicaNames(0));
await cluster.waitForVoters(0, 3);
expectEqual("the exit code of that removal once shard 0 serves", (await runCommand("remove-replica", formerAddresses[0], cluster.directory)).exitCode, 0);

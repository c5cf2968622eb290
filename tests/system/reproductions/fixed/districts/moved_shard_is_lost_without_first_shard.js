// While shard 0 is down, shard 2 gets new replicas and loses the last one that the other districts know of. A player of
// district 1 who travels there gets no further result. --control keeps that replica.
import fs from "node:fs";
import { Cluster, IS_CONTROL, allocateAddress, awaitResultCode, expectEqual, requireCommand, runCommand, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4 });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 300, 1700);

await cluster.stopProcesses(cluster.listReplicaNames(0));
const formerAddresses = cluster.getShardAddresses(2);
const newAddresses = formerAddresses.map(allocateAddress);
for (const [index, address] of newAddresses.entries()) {
  cluster.defineReplica(`new-replica-${index}`, address, 2);
  cluster.startProcesses(`new-replica-${index}`);
}
const file = `${cluster.directory}/cluster.toml`;
fs.writeFileSync(file, formerAddresses.reduce((text, address, index) => text.replace(address, newAddresses[index]), fs.readFileSync(file, "utf8")));
await waitUntil("shard 2 has six voters", async () => {
  const { stdout } = await runCommand("status", cluster.directory, "--json", "--timeout", 1);
  return JSON.parse(stdout.split("\n")[2])?.replicas.filter((replica) => replica.is_voter && replica.is_verified).length === 6;
});
for (const address of formerAddresses.slice(1)) await requireCommand("remove-replica", address, cluster.directory);
await cluster.stopProcesses(cluster.listReplicaNames(2).slice(IS_CONTROL ? 1 : 0).filter((name) => cluster.isRunning(name)));
// The leader of shard 1 forgets the members that it has learnt on its own link.
await cluster.stopProcesses(cluster.listReplicaNames(1));
cluster.startProcesses(cluster.listReplicaNames(1));
await sleep(3000);

ada.actions.call("travel", { x: 1700, y: 300 }).catch(() => {});
expectEqual("the result of an action after a teleport into district 2", await awaitResultCode(ada.actions.call("ping"), 20_000), "ok");

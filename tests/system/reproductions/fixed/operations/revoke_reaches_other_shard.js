// `revoke` sends shard 1's revocation to shard 0 if a former address of shard 1 has passed to shard 0, and exits with 0.
// cluster.toml still has that address, beside two current members. --control leaves the former address unused.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, requireCommand, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2 });
const formerAddress = cluster.replicas[3];
const formerDeployment = fs.readFileSync(`${cluster.directory}/cluster.toml`, "utf8");
await cluster.moveReplica(3);
cluster.writeFiles({ "cluster.toml": formerDeployment });
if (!IS_CONTROL) {
  cluster.defineReplica("added-replica", formerAddress, 0);
  cluster.startProcesses("added-replica");
  await cluster.waitForVoters(0, 4);
}
const names = Array.from({ length: 8 }, (_, index) => `machine${index}`);
for (const name of names) {
  cluster.environments.set(name, { NIMBARA_JOIN_TOKEN: await requireCommand("join-token", name, cluster.directory) });
  cluster.commandLines.set(name, ["simulate", "--name", name, "--shard", 1]);
}
cluster.startProcesses(names);
const listAttachedNames = async () => (await cluster.fetchStatus(1)).nodes
  .filter((node) => !node.is_closed && names.includes(node.credential_name)).map((node) => node.credential_name);
await waitUntil("every machine is attached to shard 1", async () => (await listAttachedNames()).length === names.length);
for (const name of names) await requireCommand("revoke", name, cluster.directory);
await sleep(5000);
expectEqual("the list of revoked credentials that are attached to shard 1", await listAttachedNames(), []);

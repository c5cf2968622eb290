// `backup` exits with 1 if a former address of shard 0 has passed to shard 1. cluster.toml still has that address,
// beside two current members. --control leaves the former address unused.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2 });
const formerAddress = cluster.replicas[0];
const formerDeployment = fs.readFileSync(`${cluster.directory}/cluster.toml`, "utf8");
await cluster.moveReplica(0);
cluster.writeFiles({ "cluster.toml": formerDeployment });
if (!IS_CONTROL) {
  cluster.defineReplica("added-replica", formerAddress, 1);
  cluster.startProcesses("added-replica");
  await cluster.waitForVoters(1, 4);
}
const { exitCode, stderr } = await runCommand("backup", cluster.directory, "-o", `${cluster.directory}/city.backup`);
expectEqual(`the exit code of backup (${stderr.trim().split("\n").at(-1)})`, exitCode, 0);

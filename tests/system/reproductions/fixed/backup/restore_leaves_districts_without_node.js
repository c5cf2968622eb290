// `restore --shard-count 12` and `init --shard-count 12` wrote 8 nodes into cluster.toml, so 4 districts had none. --control has 8 shards.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, requireCommand } from "../../harness/index.js";

const shardCount = IS_CONTROL ? 8 : 12;
const cluster = await Cluster.start({});
const backupFile = `${cluster.directory}/city.backup`;
await requireCommand("backup", cluster.directory, "-o", backupFile);
async function readNodeCount(name, command, ...options) {
  const directory = `${cluster.directory}/${name}`;
  await requireCommand(...command, directory, "--shard-count", shardCount, "--replica-count", 1, ...options);
  return Number(fs.readFileSync(`${directory}/cluster.toml`, "utf8").match(/simulation_node_count = (\d+)/)[1]);
}
expectEqual("the nodes after `restore`", await readNodeCount("restored", ["restore", backupFile], "--without-erasures"), shardCount);
expectEqual("the nodes after `init`", await readNodeCount("new", ["init"]), shardCount);
expectEqual("the nodes with the option", await readNodeCount("small", ["init"], "--simulation-node-count", 2), 2);

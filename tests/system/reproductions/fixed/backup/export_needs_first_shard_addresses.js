// docs/reference/commands.md says that every command but log, console and backup accepts the --replicas of any one shard.
// `export` refuses those of shard 1. --control passes those of shard 0.
import { Cluster, IS_CONTROL, expectEqual, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2 });
const { exitCode, stderr } = await runCommand("export", "-o", `${cluster.directory}/export.sqlite`, ...cluster.getAccessOptions(IS_CONTROL ? 0 : 1, "administrator"));
console.log(stderr);
expectEqual("the exit code of export", exitCode, 0);

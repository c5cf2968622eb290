// Every replica exits when writes to a shared --archive-directory begin to fail.
import fs from "node:fs";
import { Cluster, awaitResultCode, expectEqual, makeBorderTraffic, pollCondition, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: makeBorderTraffic(5),
  configureProcesses(cluster) {
    fs.mkdirSync(`${cluster.directory}/volume`);
    fs.symlinkSync("volume", `${cluster.directory}/archive`);
    for (const name of cluster.listReplicaNames(0)) {
      cluster.commandLines.get(name).push("--archive-directory", `${cluster.directory}/archive/${name}`,
        "--checkpoint-interval", 4096, "--segment-size", 8192, "--retained-log-size", 16_384);
    }
  },
});
const names = cluster.listReplicaNames(0);
function replaceArchive(target) {
  fs.symlinkSync(target, `${cluster.directory}/link`);
  fs.renameSync(`${cluster.directory}/link`, `${cluster.directory}/archive`);
}
const listFiles = (name) => fs.readdirSync(`${cluster.directory}/data/${name}`);
const countCheckpoints = (name) => listFiles(name).filter((file) => file.endsWith(".checkpoint")).length;
await waitUntil("every replica has an archive", () => names.every((name) => fs.existsSync(`${cluster.directory}/archive/${name}`)));

replaceArchive("cluster.toml");
await waitUntil("every replica has tried to trim twice", () => names.every((name) => !cluster.isRunning(name) || countCheckpoints(name) > 4));
expectEqual("the number of running replicas", names.filter((name) => cluster.isRunning(name)).length, 3);
expectEqual("whether the log names the cause", /cannot write to the archive: .*Not a directory/.test(cluster.readLog(names[0])), true);
expectEqual("the result of an action", await awaitResultCode((await cluster.connectClient("ada")).actions.call("ping")), "ok");

replaceArchive("volume");
expectEqual("whether every replica trims again", await pollCondition(() => names.every((name) => countCheckpoints(name) <= 3), 60_000), true);

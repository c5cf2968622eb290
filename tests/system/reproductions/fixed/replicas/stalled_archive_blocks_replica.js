// One follower's hung --archive-directory makes `backup` fail, although two replicas are healthy. With --snapshot the
// leader's hangs, and an emptied follower never catches up. With --shutdown the follower doesn't exit on SIGTERM.
// With --slow-shutdown each sync takes 7 s, and the follower blames a hung disk at SIGTERM. --control omits the stall.
// Variants: --snapshot --shutdown --slow-shutdown
import fs from "node:fs";
import { hasStalledCall, prepareSyncStalls, startStall } from "../../harness/disk_faults.js";
import { Cluster, IS_CONTROL, expectEqual, hasOption, makeBorderTraffic, pollCondition, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: makeBorderTraffic(5),
  configureProcesses(cluster) {
    prepareSyncStalls(cluster, cluster.listReplicaNames(0), "archive", hasOption("--slow-shutdown") ? 7000 : undefined);
    for (const name of cluster.listReplicaNames(0)) {
      cluster.commandLines.get(name).push("--archive-directory", `${cluster.directory}/archive/${name}`,
        "--checkpoint-interval", 16_384, "--segment-size", 8192, "--retained-log-size", 16_384);
    }
  },
});
const names = cluster.listReplicaNames(0);
await waitUntil("every replica has an archive", () => names.every((name) => fs.existsSync(`${cluster.directory}/archive/${name}`)));
if (hasOption("--snapshot")) {
  // A restart drops the first entries from memory, so that an empty follower needs a snapshot.
  await cluster.stopProcesses(names);
  cluster.startProcesses(names);
}
await cluster.waitForVoters(0, 3);
const leaderName = await cluster.findLeaderName();
const followerName = names.find((name) => name !== leaderName);
const stalledName = hasOption("--snapshot") ? leaderName : followerName;
if (!IS_CONTROL) {
  startStall(cluster, stalledName);
  await waitUntil("a sync has stalled", () => hasStalledCall(cluster, stalledName));
}
if (hasOption("--snapshot")) {
  await cluster.stopProcesses(followerName);
  cluster.eraseDisks(followerName);
  fs.rmSync(`${cluster.directory}/${followerName}.log`);
  cluster.startProcesses(followerName);
  expectEqual("whether the empty follower catches up", await pollCondition(() => cluster.readLog(followerName).includes("verified in term"), 40_000), true);
} else if (hasOption("--shutdown") || hasOption("--slow-shutdown")) {
  cluster.sendSignal(followerName, "SIGTERM");
  expectEqual("whether the follower exits within 15 s", await pollCondition(() => !cluster.isRunning(followerName), 15_000), true);
  const isHung = hasOption("--shutdown") && !IS_CONTROL;
  expectEqual("the follower's exit code", cluster.exitCodes.get(followerName), isHung ? 1 : 0);
  expectEqual("whether the follower reports a hung disk", cluster.readLog(followerName).includes("check the disks"), isHung);
} else {
  const { exitCode, stderr } = await runCommand("backup", cluster.directory, "-o", `${cluster.directory}/city.backup`);
  expectEqual(`the exit code of backup (${stderr.trim()})`, exitCode, 0);
}

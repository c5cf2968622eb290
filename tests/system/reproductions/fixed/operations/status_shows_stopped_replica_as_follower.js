// `status` still lists a replica as "follower", with a current match index, after that replica has exited on SIGTERM.
// A script that follows the manual's rolling restart then stops the next replica too early. --control waits 1 s first.
import { Cluster, IS_CONTROL, expectEqual, requireCommand, sleep } from "../../harness/index.js";

const cluster = await Cluster.start();
for (let round = 0; round < 8; ++round) {
  const leaderName = await cluster.findLeaderName();
  const index = cluster.listReplicaNames(0).findIndex((name) => name !== leaderName);
  await cluster.stopProcesses(`replica-${index}`, "SIGTERM");
  if (IS_CONTROL) await sleep(1000);
  const row = (await requireCommand("status", cluster.directory)).split("\n").find((line) => line.startsWith(cluster.replicas[index]));
  expectEqual("whether the replica that has exited is a follower", row.includes("follower"), false);
  cluster.startProcesses(`replica-${index}`);
  await cluster.waitForVoters(0, 3);
}

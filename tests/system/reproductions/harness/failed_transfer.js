// A leadership transfer that fails while records are in flight, so that the leader's service restarts within one term.
import assert from "node:assert/strict";
import fs from "node:fs";
import { prepareSyncStalls, startStall } from "./disk_faults.js";
import { IS_CONTROL, runCommand, sleep } from "./index.js";

const SYNC_DURATION_MS = 500;

// Call it in `configureProcesses`.
export const prepareSlowDisks = (cluster, shard = 0) => prepareSyncStalls(cluster, cluster.listReplicaNames(shard), "data", SYNC_DURATION_MS);

// One follower's syncs take SYNC_DURATION_MS, and the other follower pauses. A `remove-replica` of the leader then starts a transfer to
// the paused one, and times out. --control omits that command. Returns a function that ends both faults.
export async function failLeadershipTransfer(cluster, shard = 0) {
  await cluster.waitForVoters(shard, 3);
  const leaderName = await cluster.findLeaderName(shard);
  const [slowName, pausedName] = cluster.listReplicaNames(shard).filter((name) => name !== leaderName);
  startStall(cluster, slowName);
  await sleep(100);
  cluster.sendSignal(pausedName, "SIGSTOP");
  await sleep(shard === 0 ? 200 : 50); // The follower counts as connected for 350 ms, and the command takes longer with several shards.
  if (!IS_CONTROL) {
    const { stderr } = await runCommand("remove-replica", cluster.replicas[Number(leaderName.split("-")[1])], "--timeout", 0.2,
      ...cluster.getAccessOptions(shard, "administrator"));
    assert.match(stderr, /unconfirmed/);
  }
  return async () => {
    fs.rmSync(`${cluster.directory}/${slowName}.stall`);
    await cluster.stopProcesses(pausedName);
    cluster.startProcesses(pausedName);
    await cluster.waitForVoters(shard, 3);
  };
}

// An attempt can miss, if the transfer reaches the other follower or few records are in flight. So it repeats until `hasBugShown()`.
export async function repeatFailedTransfers(cluster, hasBugShown) {
  for (let attempt = 0; attempt < 6 && !hasBugShown(); ++attempt) {
    const endFaults = await failLeadershipTransfer(cluster);
    await sleep(4000);
    await endFaults();
    await sleep(500);
  }
}

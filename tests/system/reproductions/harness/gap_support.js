// A city of two districts whose history has a gap only in shard 0. The user ada registers during that gap.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { Cluster, IS_CONTROL, callAction, teleportPlayer } from "./index.js";

// When the console returns, ada is in district 1, or with --control in district 0. She then returns to district 0.
export async function startWithRegistrationInGap() {
  const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, configureProcesses(cluster) {
    const options = ["--checkpoint-interval", 16_384, "--segment-size", 8192, "--retained-log-size", 16_384, "--reader-log-size", 200_000];
    for (const name of cluster.listReplicaNames(0)) cluster.commandLines.get(name).push(...options);
  } });
  const [bob] = await cluster.connectClients("bob", "carl");
  let ada;
  await cluster.restartConsole(async () => {
    ada = await cluster.connectClient("ada");
    if (!IS_CONTROL) await teleportPlayer(ada, 1900, 1900);
    for (let count = 0; count < 60; ++count) await callAction(bob, "ping", randomBytes(4000).toString("hex"));
    await cluster.stopProcesses(cluster.listReplicaNames(0), "SIGTERM"); // A replica also keeps recent entries in memory.
    cluster.startProcesses(cluster.listReplicaNames(0));
  });
  await teleportPlayer(ada, 50, 50);
  await cluster.waitForHistory(ada);
  assert.deepEqual((await cluster.requireApi("history?object=bob")).gaps.map(({ shard }) => shard), [0]);
  return { cluster, ada, bob };
}

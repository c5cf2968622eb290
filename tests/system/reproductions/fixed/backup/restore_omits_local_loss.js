// The only remaining disk of shard 1 lacks a confirmed action. `restore --from-replicas` printed that the new city lacks only
// the history, and dated it after that action. With --fenced the shard also has a gap, and a forced recovery precedes the
// restore; the second round shows that a restored city recognizes its next forced recovery.
// Variants: --fenced
import { Cluster, callAction, expectAtMost, expectEqual, hasOption, teleportPlayer } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.book]\nkind = "item"' });
for (const round of [0, 1]) {
  const [west, east] = await cluster.connectClients(`ada${round}`, `bob${round}`);
  const startTime = Date.now();
  await teleportPlayer(east, 1900, 50);
  await callAction(east, "ping");
  let lossTime;
  const mintBooks = async () => {
    lossTime = Date.now();
    for (const client of [east, west]) await callAction(client, "mint", { type: "book", quantity: 1 });
  };
  if (hasOption("--fenced")) {
    await forceRecovery(cluster, 1, false, async () => {
      await mintBooks();
      await teleportPlayer(east, 50, 50);
      await callAction(east, "ping");
    });
    expectEqual(`whether shard 1 is fenced in round ${round}`, "recovery_fence" in (await cluster.fetchStatus(1)), true);
  } else {
    await cluster.waitForVoters(1, 3);
    const survivorName = await cluster.findLeaderName(1);
    await cluster.stopProcesses(survivorName);
    await mintBooks();
    const lostNames = cluster.listReplicaNames(1).filter((name) => name !== survivorName);
    await cluster.stopProcesses(lostNames);
    cluster.eraseDisks(lostNames);
  }
  const output = await restoreInPlace(cluster);
  for (const prefix of ["Restored the city as of", "lacks any change in shard 1 after"]) {
    const time = Date.parse(output.match(`${prefix} (\\S+)`)[1]);
    expectAtMost(`the time after "${prefix}"`, time, lossTime);
    expectAtMost("the start time of the round", startTime, time);
  }
}

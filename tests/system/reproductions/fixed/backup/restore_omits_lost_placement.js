// A forced recovery of shard 0 loses an edit with two placements, of which one has reached shard 1. After `restore
// --from-replicas` the other did not exist, and neither command said so. In --control the survivor has every entry.
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const makePlacement = (key, x) => `[placements.${key}]\ntype = "container"\nposition_m = [${x}, 50]\n`;
const cluster = await Cluster.start({ shardCount: 2, tables: makePlacement("first_safe", 40) });
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  await cluster.applyFiles({ "world.toml": makeWorldFile(makePlacement("first_safe", 40) + makePlacement("west_safe", 60) + makePlacement("east_safe", 1900)) });
  await cluster.waitForObjects(1);
});
const output = await restoreInPlace(cluster);
await cluster.applyFiles();
const objectCounts = (await cluster.fetchStatuses()).map((status) => Number(status.object_count));
expectEqual("the object counts", objectCounts, [IS_CONTROL ? 2 : 1, 1]);
expectEqual("the placements that the restore names", output.match(/\w+_safe/g) ?? [], IS_CONTROL ? [] : ["east_safe", "west_safe"]);

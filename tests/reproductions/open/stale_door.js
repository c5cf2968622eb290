// A node that is cut off from the neighbouring shard lets a player walk through a door whose closing is
// saved. With --created, a script creates the door while that shard is paused. --control omits the fault.
// Variants: --created
import { Cluster, IS_CONTROL, callAction, expectAtMost, findObject, hasOption, pollCondition, requireOk, sleep, teleportPlayer } from "../harness/index.js";

const isCreated = hasOption("--created");
let proxies;
const cluster = await Cluster.start({ shardCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("node-0", 1)),
  tables: isCreated ? "" : '[placements.door]\ntype = "door"\nposition_m = [1003, 500]\nis_open = true',
  script: 'nimbara.define_action("create_door", function() nimbara.create_object("door", {position = {x = 1003, y = 500}}) end)' });
const [walker, closer] = await cluster.connectClients("walker", "closer");
await teleportPlayer(walker, 994, 500);
await teleportPlayer(closer, 1500, 500);
await teleportPlayer(closer, 1006, 503);
await sleep(3000);
if (isCreated) {
  if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
  await callAction(walker, "create_door");
} else {
  if (!IS_CONTROL) proxies.stallTraffic();
  await requireOk(closer.actions.toggleDoor(await findObject(closer, "door")));
}
await sleep(1000);
walker.move({ x: 8, y: 0 });
await pollCondition(() => walker.self.x > 1003.5, 8000);
expectAtMost("the walker's x before the closed door at x = 1003", walker.self.x, 1003.5);

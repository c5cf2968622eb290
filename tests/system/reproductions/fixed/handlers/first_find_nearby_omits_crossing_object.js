// A node's first find_nearby in an area omits an object that is between two shards. In --control an
// earlier call has subscribed the area.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const instances = Array.from({ length: 20 }, (_, index) => index + 1);
const cluster = await Cluster.start({ shardCount: 2, tables: instances.map((id) => `[instances.trial_${id}]\nid = ${id}`).join("\n"), async configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(0)) (await cluster.addProxies(name, 1)).setDelay(80);
}, script: `
nimbara.define_action("create_prop", function(_, position) return nimbara.create_object("prop", {position = position}) end)
nimbara.define_action("move_prop", function(_, move) nimbara.teleport(move.prop, move.position) end)
nimbara.define_action("count_props", function(_, center) return #nimbara.find_nearby(center, 120, {kind = "prop"}) end)` });
const client = await cluster.connectClient("ada");
await teleportPlayer(client, 950, 500);
for (const instance of instances) {
  const countProps = () => callAction(client, "count_props", { x: 1000, y: 500, instance });
  const prop = await callAction(client, "create_prop", { x: 950, y: 500, instance });
  if (IS_CONTROL) await countProps();
  await sleep(300);
  const move = callAction(client, "move_prop", { prop, position: { x: 1090, y: 500, instance } });
  if (instance % 2) await move;
  expectEqual("the number of props in the radius", await countProps(), 1);
}

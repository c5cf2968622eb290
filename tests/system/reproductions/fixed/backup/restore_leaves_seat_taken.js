// A forced recovery of shard 1 loses a driver's dismount and departure. `restore --from-replicas` left the vehicle's only
// seat taken for good. In --control the survivor has every entry.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, teleportPlayer } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.bike]\nkind = "vehicle"\nseat_count = 1', script: `
nimbara.define_action("create_bike", function(player) return nimbara.create_object("bike", {position = player}) end)` });
let client = await cluster.connectClient("ada");
await teleportPlayer(client, 1900, 50);
const bike = await callAction(client, "create_bike");
await requireOk(client.actions.mount(bike));
await forceRecovery(cluster, 1, IS_CONTROL, async () => {
  await requireOk(client.actions.dismount());
  await teleportPlayer(client, 50, 50);
});
await restoreInPlace(cluster);
client = await cluster.connectClient("ada");
await teleportPlayer(client, 1900, 50);
expectEqual("the result of the mount", (await client.actions.mount(bike)).code, "ok");

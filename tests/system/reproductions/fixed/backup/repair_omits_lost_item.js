// A gift to a player in district 1 is lost in a forced recovery of shard 1, after shard 0 has released it. `restore --from-replicas`
// drops the item, and does not print it among the losses. In --control the lost object is a vehicle.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, teleportPlayer } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.painting]\nkind = "item"', script: `
nimbara.define_action("create_car", function(player) return nimbara.create_object("vehicle", {position = player}) end)
nimbara.define_action("ship_car", function(_, car) nimbara.teleport(car, {x = 1800, y = 1800}) end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1800, 1800);
const id = await (IS_CONTROL ? callAction(ada, "create_car") : callAction(ada, "mint", { type: "painting" }));
await forceRecovery(cluster, 1, false, () => (IS_CONTROL ? callAction(ada, "ship_car", id) : requireOk(ada.actions.remoteGive(bob.self.id, id))));
const output = await restoreInPlace(cluster);
console.log(output);
expectEqual("whether the output names the lost object", output.includes(String(id)), true);

// An incapacitated actor's action on a distant target gets `incapacitated` if its own partition owns the target, and
// `out_of_range` if another one does. --control has both doors in the actor's partition.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("create_door", function(_, position) return nimbara.create_object("door", {position = position}) end)
nimbara.define_action("remove_health", function(player) nimbara.change_health(player, -100) end)` });
const client = await cluster.connectClient("ada");
const localDoor = await callAction(client, "create_door", { x: 500, y: 50 });
const otherDoor = await callAction(client, "create_door", { x: IS_CONTROL ? 600 : 1500, y: 50 });
await callAction(client, "remove_health");
await sleep(2000);
expectEqual("the result for the second door", await awaitResultCode(client.actions.toggleDoor(otherDoor)), await awaitResultCode(client.actions.toggleDoor(localDoor)));

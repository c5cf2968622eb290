// A driver's `enter` moves a frozen vehicle. --control omits `enter`.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[placements.portal]\ntype = "prop"\nposition_m = [58, 50]\ndestination = { position_m = [300, 300] }', script: `
nimbara.define_action("create_frozen_car", function(player)
  local car = nimbara.create_object("vehicle", {position = player})
  car.is_frozen = true
  return car
end)` });
const client = await cluster.connectClient("ada");
await requireOk(client.actions.mount(await callAction(client, "create_frozen_car")));
if (!IS_CONTROL) await client.actions.enter(await findObject(client, "prop"));
expectEqual("the x of the frozen vehicle's driver", client.location.x, 50);

// A refused handler that deleted a root and created another stops a walking NPC. With --two-deletions it
// deletes two NPCs instead, and with --frozen-car the root can then be driven. --control refuses first.
// Variants: --two-deletions --frozen-car
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk, sleep } from "../../harness/index.js";

const isFrozenCar = hasOption("--frozen-car");
const cluster = await Cluster.start({ script: `
nimbara.define_action("create_walker", function()
  local npc = nimbara.create_object("npc_pedestrian", {position = {x = 52, y = 55}})
  nimbara.set_route(npc, 2, {{x = 900, y = 55}})
  return npc
end)
nimbara.define_action("create_frozen_car", function(player)
  local car = nimbara.create_object("vehicle", {position = player})
  car.is_frozen = true
  return car
end)
nimbara.define_action("scrap_objects", function(player, objects)
  if ${IS_CONTROL} then nimbara.burn_money(player, 1000) end
  for _, object in ipairs(objects) do nimbara.delete_object(object) end
  if #objects == 1 then nimbara.create_object("container", {position = player}) end
  nimbara.burn_money(player, 1000)
end)
nimbara.define_action("get_x", function(_, object) return object.position.x end)` });
const player = await cluster.connectClient("ada");
const objects = [await callAction(player, isFrozenCar ? "create_frozen_car" : "create_walker")];
if (hasOption("--two-deletions")) objects.push(await callAction(player, "create_walker"));
if (isFrozenCar) {
  await requireOk(player.actions.mount(objects[0]));
  player.move({ x: 10, y: 0 });
}
await sleep(1000);
assert.equal((await player.actions.call("scrap_objects", objects)).code, "insufficient_funds");
await sleep(1000);
const startX = await callAction(player, "get_x", objects[0]);
await sleep(2000);
expectEqual("whether the object moves after the refusal", (await callAction(player, "get_x", objects[0])) > startX, !isFrozenCar);

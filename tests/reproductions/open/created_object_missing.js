// An object that a handler has just created in another district reads `exists == false` in the next
// handler. --control has one shard.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../harness/index.js";

const cluster = await Cluster.start({ shardCount: IS_CONTROL ? 1 : 2, nodeCount: 2,
  tables: '[types.character.fields]\ncar = { type = "object" }\n[placements.garage]\ntype = "prop"\nposition_m = [1700, 1700]\nunique_key = "garage"', script: `
nimbara.define_action("get_garage_name", function() return nimbara.find_by_key("garage").name end)
nimbara.define_action("buy_car", function(player) player.fields.car = nimbara.create_object("vehicle", {position = nimbara.find_by_key("garage")}) end)
nimbara.define_action("check_car", function(player) return player.fields.car.exists end)` });
const player = await cluster.connectClient("ada");
for (let round = 0; round < 20; ++round, await sleep(150)) {
  // The first action fetches the garage, so the other two queue behind it and run back to back.
  const details = await Promise.all(["get_garage_name", "buy_car", "check_car"].map((name) => callAction(player, name)));
  expectEqual("car.exists", details[2], true);
}

// Without a fault, players in one district each move a parked car in another by 1 m. Their handler reads the position, queries, and
// teleports. The handlers share one loan, and each rerun gets the position from before the others' confirmed teleports, which it
// undoes. --control has the car in the players' district, where a teleport ends the replay of a position.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const START_X = IS_CONTROL ? 200 : 1800;
const cluster = await Cluster.start({
  shardCount: 2,
  tables: `[placements.car]\ntype = "vehicle"\nunique_key = "car"\nposition_m = [${START_X}, 500]`,
  script: `
nimbara.define_action("find_car", function() return nimbara.find_by_key("car") end)
nimbara.define_action("get_x", function(_, car) return car.position.x end)
nimbara.define_action("push", function(_, car)
  local position = car.position
  if #nimbara.list_online_players() > 0 then nimbara.teleport(car, {x = position.x + 1, y = position.y}) end
end)`,
});
const players = await cluster.connectClients("ada", "bob", "cyd", "dee");
const car = await callAction(players[0], "find_car");
for (let round = 1; round <= 10; ++round) {
  await Promise.all(players.map((player) => callAction(player, "push", car)));
  const distanceM = (await callAction(players[0], "get_x", car)) - START_X;
  expectEqual(`the car's distance in metres after ${round * players.length} confirmed pushes`, distanceM, round * players.length);
}

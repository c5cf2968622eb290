// Without a fault, on one node, players each create a car on a parking spot if find_nearby finds none there. Between the search and
// the creation the handler calls find_by_key. The rerun gets the first run's search result, which lacks the car that the same
// partition has created since, so several cars stand on the spot. In --control the lookup precedes the search.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const lookup = 'if nimbara.find_by_key("parking_ban:" .. player.id) then return false end';
const cluster = await Cluster.start({ tables: '[types.car]\nkind = "vehicle"', script: `
nimbara.define_action("count_cars", function(_, spot) return #nimbara.find_nearby(spot, 1, {type = "car"}) end)
nimbara.define_action("park_car", function(player, spot)
  ${IS_CONTROL ? lookup : ""}
  if #nimbara.find_nearby(spot, 1, {type = "car"}) > 0 then return false end
  ${IS_CONTROL ? "" : lookup}
  nimbara.create_object("car", {position = spot})
  return true
end)` });
const players = await cluster.connectClients("ada", "bob", "cyd", "dan");
for (let round = 0; round < 20; ++round, await sleep(100)) {
  const spot = { x: 10 + 4 * round, y: 60 };
  await callAction(players[0], "count_cars", spot);
  await Promise.all(players.map((player) => callAction(player, "park_car", spot)));
  expectEqual(`the number of cars on the spot of round ${round}`, await callAction(players[0], "count_cars", spot), 1);
}

// Without a fault, on one shard, players each turn a statue by 10 degrees. Their handler reads the position, queries, and teleports.
// A teleport that changes only the heading does not end the replay of a position, so each rerun undoes the others' confirmed turns.
// --control also moves the statue by 1 m.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: '[placements.statue]\ntype = "prop"\nunique_key = "statue"\nposition_m = [60, 50]',
  script: `
nimbara.define_action("get_heading", function() return nimbara.find_by_key("statue").position.heading end)
nimbara.define_action("turn", function()
  local statue = nimbara.find_by_key("statue")
  local position = statue.position
  if #nimbara.list_online_players() == 0 then return end
  nimbara.teleport(statue, {x = position.x + ${IS_CONTROL ? 1 : 0}, y = position.y, heading = position.heading + 10})
end)`,
});
const players = await cluster.connectClients("ada", "bob", "cyd", "dee");
for (let round = 1; round <= 8; ++round) {
  await Promise.all(players.map((player) => callAction(player, "turn")));
  const turnCount = round * players.length;
  expectEqual(`the heading after ${turnCount} confirmed turns`, Math.round(await callAction(players[0], "get_heading")), 10 * turnCount);
}

// Without a fault, 130 players in one plaza each call once a handler that searches, queries and changes a public field of its own
// character. Each call outdates the others' searches, so only one ends per round trip of 200 ms, and the last ones end as `unavailable`.
// --control searches after the query.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual } from "../../harness/index.js";

const SEARCH = "if #nimbara.find_nearby(player, 30) == 0 then nimbara.refuse('nobody is near') end";
let proxies;
const cluster = await Cluster.start({
  tables: '[types.character]\nfields.has_badge = { type = "boolean", visibility = "public" }',
  script: `
nimbara.define_action("join_festival", function(player)
  ${IS_CONTROL ? "" : SEARCH}
  if nimbara.find_by_key("exclusion:" .. player.id) then nimbara.refuse("excluded") end
  ${IS_CONTROL ? SEARCH : ""}
  player.fields.has_badge = true
end)`,
  configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
});
const players = await cluster.connectClients(...Array.from({ length: 130 }, (_, index) => `player${index}`));
proxies.setDelay(100);
const startTime = performance.now();
const codes = await Promise.all(players.map((player) => awaitResultCode(player.actions.call("join_festival"))));
console.log(`the calls took ${Math.round(performance.now() - startTime)} ms`);
expectEqual("the set of result codes", [...new Set(codes)], ["ok"]);

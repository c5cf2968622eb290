// Without a fault, 130 players each call once a handler that pays into a fund, and then queries the funds. Each payment outdates the
// others' queries, so only one ends per round trip of 200 ms, and the last ones end as `unavailable`. --control pays after the query.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual } from "../../harness/index.js";

const PAYMENT = "nimbara.transfer_money(player, fund, 1)";
let proxies;
const cluster = await Cluster.start({
  tables: '[types.fund]\nkind = "record"\nfields.title = { type = "text" }\nindexes.by_title = { fields = ["title"] }',
  script: `
nimbara.define_action("create_fund", function() return nimbara.create_object("fund") end)
nimbara.define_action("donate", function(player, fund)
  ${IS_CONTROL ? "" : PAYMENT}
  local funds = nimbara.query_index("fund", "by_title")
  ${IS_CONTROL ? PAYMENT : ""}
  return #funds
end)`,
  configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
});
const players = await cluster.connectClients(...Array.from({ length: 130 }, (_, index) => `player${index}`));
const fund = await callAction(players[0], "create_fund");
proxies.setDelay(100);
const codes = await Promise.all(players.map((player) => awaitResultCode(player.actions.call("donate", fund))));
expectEqual("the set of result codes", [...new Set(codes)], ["ok"]);

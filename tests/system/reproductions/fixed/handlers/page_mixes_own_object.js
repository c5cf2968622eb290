// Without a fault, on one shard, players move money between two accounts whose sum is always 1,000. A timer in one of them adds the
// balances in a page, and changes nothing before that query. It gets another sum: the page has the timer's own object as of the
// rerun, because firing the timer has touched it, and the other account as of the query. --control has the timer in a third object.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `
[types.fund]
kind = "account"
fields.region = { type = "text" }
indexes.by_region = { fields = ["region"] }
[placements]
north = { type = "fund", unique_key = "north", balance = 500 }
south = { type = "fund", unique_key = "south", balance = 500 }
auditor = { type = "account", unique_key = "auditor" }`, script: `
nimbara.define_action("rebalance", function()
  local source, destination = nimbara.find_by_key("north"), nimbara.find_by_key("south")
  if source.balance < destination.balance then source, destination = destination, source end
  nimbara.transfer_money(source, destination, math.random(100))
end)
nimbara.define_action("start_audits", function()
  nimbara.set_timer(nimbara.find_by_key("${IS_CONTROL ? "auditor" : "north"}"), "audit", 0.1, {interval = 0.1})
end)
nimbara.on_timer("audit", function()
  local sum = 0
  for _, entry in ipairs(nimbara.query_index("fund", "by_region")) do sum = sum + entry.balance end
  nimbara.emit_event("audit", sum, {channel = "*"})
end)` });
const [reader, ...players] = await cluster.connectClients("reader", ...Array.from({ length: 20 }, (_, index) => `player${index}`));
const sums = [];
reader.onEvent("audit", (sum) => sums.push(sum));
players.forEach(async (player) => {
  for (; ; await sleep(50 * Math.random())) await player.actions.call("rebalance").catch(() => {});
});
await callAction(reader, "start_audits");
while (sums.length < 200 && sums.every((sum) => sum === 1000)) await sleep(100);
expectEqual("the audited sums", [...new Set(sums)], [1000]);

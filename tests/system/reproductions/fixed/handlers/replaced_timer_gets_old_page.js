// Without a fault, an action saves a record and sets a timer again while that timer's former call waits for its query.
// The new call gets the page that was read for the replaced call, so it lacks a record that was saved together with its
// timer. The links between the two shards have a round trip of 60 ms. --control gives the second call another handler name.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.order]
kind = "record"
fields.round = { type = "integer" }
indexes.by_round = { fields = ["round"] }`, script: `
nimbara.define_action("add_order", function(player, order)
  nimbara.create_object("order", {fields = {round = order.round}})
  nimbara.cancel_timer(player, "count_orders")
  nimbara.set_timer(player, order.timer_name, 0, {arguments = order})
end)
local function count_orders(player, order)
  local entries = nimbara.query_index("order", "by_round", {equal = {round = order.round}})
  if order.is_last then nimbara.emit_event("order_count", #entries, {character = player}) end
end
nimbara.on_timer("count_orders", count_orders)
nimbara.on_timer("count_orders_again", count_orders)`,
configureProcesses: async (city) => {
  for (const shard of [0, 1]) for (const name of city.listReplicaNames(shard)) (await city.addProxies(name, 1 - shard)).setDelay(30);
} });
const client = await cluster.connectClient("ada");
const orderCounts = [];
client.onEvent("order_count", (count) => orderCounts.push(count));
for (let round = 0; round < 30; ++round) {
  const firstResult = callAction(client, "add_order", { round, timer_name: "count_orders" });
  await sleep(20 + 4 * round);
  await Promise.all([firstResult, callAction(client, "add_order", { round, timer_name: IS_CONTROL ? "count_orders_again" : "count_orders", is_last: true })]);
  await waitUntil("the second timer has fired", () => orderCounts.length > round);
  expectEqual(`the number of orders that the second timer has found in round ${round}`, orderCounts[round], 2);
}

// Without a fault, a wall timer with an interval of 0.1 s fires more often than it is due, while its object's message
// handler reads the time and pages through an index. The cause is that of repeating_timer_fires_twice.js.
// In --control the message handler does not read the time.
import { Cluster, IS_CONTROL, callAction, expectAtMost, sleep } from "../../harness/index.js";

const tables = `
[types.character.fields]
start_time = { type = "number" }
call_count = { type = "integer" }
[types.offer]
kind = "record"
fields.expiry_time = { type = "number", default = 1e12 }
indexes.by_expiry_time = { fields = ["expiry_time"] }`;
const script = `
nimbara.define_action("start", function(player)
  for _ = 1, 600 do nimbara.create_object("offer") end
  player.fields.start_time = nimbara.get_time()
  nimbara.set_timer(player, "pay_wage", 0.1, {interval = 0.1, clock = "wall"})
end)
nimbara.on_timer("pay_wage", function(player)
  nimbara.mint_money(player, 100)
  player.fields.call_count = player.fields.call_count + 1
end)
nimbara.define_action("request_scan", function(player) nimbara.send_message(player, player, "scan_offers") end)
nimbara.on_message("scan_offers", function()
  local options = {min = ${IS_CONTROL ? "0" : "nimbara.get_time()"}}
  repeat options.cursor = select(2, nimbara.query_index("offer", "by_expiry_time", options)) until options.cursor == nil
end)
nimbara.define_action("count_excess_calls", function(player)
  return player.fields.call_count - math.floor((nimbara.get_time() - player.fields.start_time) / 0.1)
end)`;

const cluster = await Cluster.start({ tables, script });
const ada = await cluster.connectClient("ada");
await callAction(ada, "start");
for (let index = 0; index < 30; ++index) {
  await callAction(ada, "request_scan");
  await sleep(200 * Math.random());
}
expectAtMost("the number of calls beyond the due repetitions", await callAction(ada, "count_excess_calls"), 0);

// A message handler reads the time and then waits 1.3 s for a query, because another district is paused. A repeating
// wall timer of the same object that becomes due meanwhile is rescheduled from that handler's old time, so one
// repetition fires twice and pays twice. In --control the message handler does not read the time.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const tables = `
[types.character.fields]
start_time = { type = "number" }
call_times = { type = "table" }
[types.offer]
kind = "record"
fields.expiry_time = { type = "number" }
indexes.by_expiry_time = { fields = ["expiry_time"] }`;
const script = `
nimbara.define_action("start", function(player)
  player.fields.start_time = nimbara.get_time()
  nimbara.set_timer(player, "pay_wage", 1.1, {interval = 2, clock = "wall"})
  nimbara.send_message(player, player, "list_offers")
end)
nimbara.on_message("list_offers", function()
  nimbara.query_index("offer", "by_expiry_time", {min = ${IS_CONTROL ? "0" : "nimbara.get_time()"}})
end)
nimbara.on_timer("pay_wage", function(player)
  nimbara.mint_money(player, 100)
  table.insert(player.fields.call_times, nimbara.get_time() - player.fields.start_time)
end)
nimbara.define_action("get_call_times", function(player) return player.fields.call_times end)`;

const cluster = await Cluster.start({ shardCount: 2, tables, script });
const ada = await cluster.connectClient("ada");
cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await callAction(ada, "start");
await sleep(1200);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");

// The repetitions are due 1.1 s and 3.1 s after the start.
const callTimes = await waitUntil("the second repetition has fired", async () => {
  const times = await callAction(ada, "get_call_times");
  return times.at(-1) > 3.1 ? times : sleep(200, false);
});
expectEqual(`the number of calls before the second repetition, among those at ${callTimes.map((time) => time.toFixed(3))} s`,
  callTimes.filter((time) => time < 3.1).length, 1);

// Without a fault, an on_message handler that pages through an index never completes while its object has a repeating
// timer that is faster than the scan. Each timer call discards the pages so far. The payment, and every later script
// message to that player, stay pending. With --latency one query suffices, at a round trip of 80 ms to the log.
// In --control the timer belongs to the sender.
// Variants: --latency
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, pollCondition } from "../../harness/index.js";

const tables = `
[types.character.fields]
stamina = { type = "integer" }
[types.offer]
kind = "record"
fields.price = { type = "integer" }
indexes.by_price = { fields = ["price"] }`;
const script = `
nimbara.define_action("create_offers", function(_, count)
  for price = 1, count do nimbara.create_object("offer", {fields = {price = price}}) end
end)
nimbara.define_action("start_timer", function(player, interval) nimbara.set_timer(player, "regenerate", interval, {interval = interval}) end)
nimbara.on_timer("regenerate", function(player) player.fields.stamina = player.fields.stamina + 1 end)
nimbara.define_action("pay", function(player, values) nimbara.send_message(player, values.target, values.name, {money = 100}) end)
nimbara.on_message("order", function()
  local cursor
  repeat cursor = select(2, nimbara.query_index("offer", "by_price", {cursor = cursor})) until cursor == nil
end)`;

let proxies;
const configureProcesses = async (city) => hasOption("--latency") && (proxies = await city.addProxies("node-0", 0));
const cluster = await Cluster.start({ tables, script, configureProcesses });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await callAction(ada, "create_offers", proxies ? 1 : 500);
proxies?.setDelay(40);
await callAction(IS_CONTROL ? ada : bob, "start_timer", 0.05);
await callAction(ada, "pay", { target: bob.self.id, name: "order" });
await callAction(ada, "pay", { target: bob.self.id, name: "gift" }); // It has no handler.
await pollCondition(() => bob.privateState.balance === 700, 20_000);
expectEqual("the balances of the sender and the receiver after 20 s", [ada.privateState.balance, bob.privateState.balance], [300, 700]);

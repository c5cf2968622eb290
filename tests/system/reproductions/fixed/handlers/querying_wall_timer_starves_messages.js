// Without a fault, a repeating wall timer whose queries take longer than its interval is due again as soon as it
// completes, so its object never receives another script message. In --control the timer uses the game clock, and skips
// the repetitions that it has missed.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const tables = `
[types.offer]
kind = "record"
fields.price = { type = "integer" }
indexes.by_price = { fields = ["price"] }`;
const script = `
nimbara.define_action("start_timer", function(player)
  for price = 1, 600 do nimbara.create_object("offer", {fields = {price = price}}) end
  nimbara.set_timer(player, "scan_offers", 0, {interval = 0.05, clock = "${IS_CONTROL ? "game" : "wall"}"})
end)
nimbara.on_timer("scan_offers", function()
  local cursor
  repeat cursor = select(2, nimbara.query_index("offer", "by_price", {cursor = cursor})) until cursor == nil
end)
nimbara.define_action("pay", function(player, target) nimbara.send_message(player, target, "gift", {money = 100}) end)`;

const cluster = await Cluster.start({ tables, script });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await callAction(bob, "start_timer");
await sleep(500);
await callAction(ada, "pay", bob.self.id);
await pollCondition(() => bob.privateState.balance === 600, 20_000);
expectEqual("the balances of the sender and the receiver after 20 s", [ada.privateState.balance, bob.privateState.balance], [400, 600]);

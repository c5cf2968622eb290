// An action creates a car inside pcall, which a refusal undoes, and then tests the car's is_accessible. The node asks the log for that
// id and runs the handler again. Another object's timer takes an id in each step, so with a round trip of 100 ms each run has a new id
// to ask for, and the action ends as unavailable. --control tests the result of pcall instead.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ script: `
nimbara.define_action("start_traffic", function(player) nimbara.set_timer(player, "send", 0.01, {interval = 0.01}) end)
nimbara.on_timer("send", function(player) nimbara.send_message(player, player, "note") end)
nimbara.define_action("buy_car", function(player)
  local car
  local is_paid = pcall(function()
    car = nimbara.create_object("vehicle", {position = player})
    nimbara.burn_money(player, 9000)
  end)
  return ${IS_CONTROL ? "is_paid" : "car.is_accessible"}
end)`, configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)) });
const [buyer, sender] = await cluster.connectClients("buyer", "sender");
await callAction(sender, "start_traffic");
proxies.setDelay(50);
expectEqual("the result of buy_car", await awaitResultCode(buyer.actions.call("buy_car")), "ok");

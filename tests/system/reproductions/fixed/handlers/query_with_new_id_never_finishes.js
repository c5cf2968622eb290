// An action derives a plate from the id of a record that it creates, and queries that plate. Every rerun gets another id
// if any other handler of the node has sent a message meanwhile, so the action reruns until it times out. The round trip
// between the node and the log is 60 ms. In --control the other player's timer sends no message.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual } from "../../harness/index.js";

const tables = `
[types.registration]
kind = "record"
fields.plate = { type = "text" }
indexes.by_plate = { fields = ["plate"] }`;
const script = `
nimbara.define_action("register_car", function()
  local registration = nimbara.create_object("registration")
  local plate = ("PA%X"):format(registration.id)
  if #nimbara.query_index("registration", "by_plate", {equal = {plate = plate}}) > 0 then nimbara.refuse("a custom plate has this text") end
  registration.fields.plate = plate
end)
nimbara.define_action("start_timer", function(player) nimbara.set_timer(player, "send_report", 0, {interval = 0.05}) end)
nimbara.on_timer("send_report", function(player) ${IS_CONTROL ? "" : 'nimbara.send_message(player, player, "report")'} end)`;

let proxies;
const cluster = await Cluster.start({ tables, script, configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)) });
const [ada, bob] = await cluster.connectClients("ada", "bob");
proxies.setDelay(30);
await callAction(bob, "start_timer");
expectEqual("the result of register_car", await awaitResultCode(ada.actions.call("register_car")), "ok");

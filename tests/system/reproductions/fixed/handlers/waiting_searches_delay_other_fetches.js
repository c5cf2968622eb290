// 6,000 props of district 0 call find_nearby in a timer, at least 400 m from district 1, whose replicas are paused. A message handler
// in district 0 that only reads a dormant record of district 0 then waits about 20 s. Its job is queued behind the searches, and
// each group of 256 searches stays active for 1 s. In --control the timers don't search.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.sensor]
kind = "prop"
[types.tariff]
kind = "record"
fields.price = { type = "integer", default = 7 }`, script: `
nimbara.define_action("create_tariff", function() return nimbara.create_object("tariff") end)
nimbara.define_action("create_sensors", function()
  for _ = 1, 500 do
    local sensor = nimbara.create_object("sensor", {position = {x = 300 + math.random(250), y = 300 + math.random(1500)}})
    nimbara.set_timer(sensor, "scan", 5 * math.random(), {interval = 5})
  end
end)
nimbara.on_timer("scan", function(sensor) ${IS_CONTROL ? "" : "nimbara.find_nearby(sensor, 2)"} end)
nimbara.define_action("request_refund", function(player, tariff) nimbara.send_message(player, player, "refund", {arguments = tariff}) end)
nimbara.on_message("refund", function(player, message) nimbara.mint_money(player, message.arguments.fields.price) end)` });
const player = await cluster.connectClient("player");
const builder = await cluster.connectClient("builder", { claims: { privileged: true } });
const tariffs = [await callAction(player, "create_tariff"), await callAction(player, "create_tariff")];
for (let index = 0; index < 12; ++index) await callAction(builder, "create_sensors");
await sleep(6000); // The tariffs become dormant.

async function measureRefund(tariff) {
  const [startTime, expectedBalance] = [performance.now(), player.privateState.balance + 7];
  await callAction(player, "request_refund", tariff);
  await pollCondition(() => player.privateState.balance === expectedBalance, 60_000);
  return Math.round(performance.now() - startTime);
}
const beforeMs = await measureRefund(tariffs[0]);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(6000);
const duringOutageMs = await measureRefund(tariffs[1]);
console.log({ beforeMs, duringOutageMs });
expectEqual("whether the message handler has waited over 8 s during the other district's outage", duringOutageMs > 8000, false);

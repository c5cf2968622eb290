// At a round trip of 80 ms to the log, 15,000 timers each read a field of one account and then query an index. None changes the account.
// A player's action that changes it outdates their answers once, and its next action waits until all of them have finished, because
// every timer has then reserved the account, also while its query is only queued. In --control the timers read after the query.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectAtMost, sleep } from "../../harness/index.js";

const readRate = 'local tax_rate = nimbara.find_by_key("market").fields.tax_rate';
let proxies;
const configureProcesses = async (city) => (proxies = await city.addProxies("node-0", 0));
const cluster = await Cluster.start({ configureProcesses, tables: `
[types.sign]
kind = "prop"
[types.market]
kind = "account"
fields.tax_rate = { type = "integer" }
[placements.market]
type = "market"
unique_key = "market"
[types.listing]
kind = "record"
fields.price = { type = "integer" }
indexes.by_price = { fields = ["price"] }`, script: `
nimbara.define_action("create_signs", function(_, due_time)
  for _ = 1, 500 do
    local sign = nimbara.create_object("sign", {position = {x = 200 + math.random(700), y = 200 + math.random(700)}})
    nimbara.set_timer(sign, "refresh", math.max(0, due_time - nimbara.get_time()), {clock = "wall"})
  end
end)
nimbara.on_timer("refresh", function()
  ${IS_CONTROL ? "" : readRate}
  nimbara.query_index("listing", "by_price")
  ${IS_CONTROL ? readRate : ""}
end)
nimbara.define_action("raise_tax", function()
  local market = nimbara.find_by_key("market")
  market.fields.tax_rate = market.fields.tax_rate + 1
end)` });
const builder = await cluster.connectClient("builder", { claims: { privileged: true } });
const mayor = await cluster.connectClient("mayor");
const dueTimeMs = Date.now() + 6000;
for (let index = 0; index < 30; ++index) await callAction(builder, "create_signs", dueTimeMs / 1000);
proxies.setDelay(40);
for (; Date.now() < dueTimeMs + 25_000; await sleep(100)) {
  const startTime = performance.now();
  const code = await awaitResultCode(mayor.actions.call("raise_tax"));
  expectAtMost(`the duration in ms of an action with the result ${code}`, Math.round(performance.now() - startTime), 10_000);
}

// The expiry timer that records.md recommends queries an index up to get_time() and deletes 60 records. If its fetches
// take over 2 s, here with a round trip of 100 ms between the node and the log, it reruns for ever and deletes nothing.
// In --control the query's bound is a constant.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const tables = `
[types.offer]
kind = "record"
fields.expiry_time = { type = "number" }
indexes.by_expiry_time = { fields = ["expiry_time"] }`;
const script = `
nimbara.define_action("create_offers", function()
  for _ = 1, 60 do nimbara.create_object("offer", {fields = {expiry_time = nimbara.get_time()}}) end
end)
nimbara.define_action("start_timer", function(player) nimbara.set_timer(player, "expire_offers", 0) end)
nimbara.on_timer("expire_offers", function(player)
  local entries = nimbara.query_index("offer", "by_expiry_time", {max = ${IS_CONTROL ? "1e12" : "nimbara.get_time()"}, limit = 60})
  for _, entry in ipairs(entries) do nimbara.delete_object(entry.object) end
  nimbara.emit_event("expired", #entries, {character = player})
end)`;

let proxies;
const cluster = await Cluster.start({ tables, script, configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)) });
const ada = await cluster.connectClient("ada");
let deletedCount = 0;
ada.onEvent("expired", (count) => (deletedCount = count));
await callAction(ada, "create_offers");
await sleep(500); // The records become dormant.
proxies.setDelay(50);
await callAction(ada, "start_timer");
await pollCondition(() => deletedCount > 0, 40_000);
expectEqual("the number of records that the timer has deleted within 40 s", deletedCount, 60);

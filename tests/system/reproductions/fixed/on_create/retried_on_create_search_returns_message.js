// The retry of a kept on_create is suspended in find_nearby, so a message overtakes it, fails and returns to its sender.
// --control omits the pause of the neighbouring district.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const makeScript = (hasError) => `
nimbara.on_create("kiosk", function(kiosk) assert(not ${hasError}, "a bug in on_create") nimbara.find_nearby(kiosk, 5) end)
nimbara.define_action("create_kiosk", function() return nimbara.create_object("kiosk", {position = {x = 900, y = 500}}) end)
nimbara.define_action("send_order", function(player, kiosk) nimbara.send_message(player, kiosk, "order", {money = 10}) end)
nimbara.on_message("order", function(kiosk, message)
  kiosk.fields.order_count = kiosk.fields.order_count + 1
  nimbara.emit_event("outcome", "accepted", {character = message.sender})
end)
nimbara.on_message_return("order", function(player) nimbara.emit_event("outcome", "returned", {character = player}) end)`;
const cluster = await Cluster.start({ shardCount: 2, tables: '[types.kiosk]\nkind = "container"\nfields.order_count.type = "integer"', script: makeScript(true) });
const client = await cluster.connectClient("ada");
await teleportPlayer(client, 600, 500);
const kiosk = await callAction(client, "create_kiosk");
await waitUntil("on_create has failed", () => cluster.readLog("node-0").includes("a bug in on_create"));
const outcomes = [];
client.onEvent("outcome", (outcome) => outcomes.push(outcome));
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
const reload = cluster.applyFiles({ "scripts/main.lua": `${makeScript(false)} nimbara.define_action("check_edit", function() end)` });
await waitUntil("the edit has loaded", async () => (await client.actions.call("check_edit")).isOk);
await callAction(client, "send_order", kiosk);
await sleep(2000);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
await reload;
await pollCondition(() => outcomes.length > 0, 30_000);
expectEqual("the outcomes of the order", outcomes, ["accepted"]);

// If the writer refuses the transaction of a timer, the timer doesn't count as failed: it has no error and
// no backoff, and blocks the object's later timers and messages. In --control the stage is in the player's district.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.stage]
kind = "prop"
fields.notes = { type = "text" }
[placements.stage]
type = "stage"
unique_key = "stage"
position_m = [${IS_CONTROL ? 500 : 1900}, 500]
fields.notes = "${"x".repeat(8000)}"`, script: `
nimbara.on_timer("decorate", function()
  local stage = nimbara.find_by_key("stage")
  local position = stage.position
  for _ = 1, 300 do nimbara.couple(nimbara.create_object("prop", {position = position}), stage) end
end)
nimbara.on_timer("pay_wage", function(player) nimbara.mint_money(player, 1) end)
nimbara.define_action("set_timers", function(player)
  nimbara.set_timer(player, "decorate", 0.1)
  nimbara.set_timer(player, "pay_wage", 2)
end)
nimbara.define_action("send_money", function(player)
  nimbara.send_message(player, nimbara.find_by_key("account:ada"), "gift", {money = 100})
end)` });
const [client, sender] = await cluster.connectClients("ada", "bob");
await callAction(client, "set_timers");
await sleep(2000);
await callAction(sender, "send_money");
await pollCondition(() => client.privateState.balance === 601, 20_000);
console.log(cluster.readLog("node-0").match(/\[script\].*/)?.[0] ?? "no script error");
expectEqual("the balance after the second timer and the message", client.privateState.balance, 601);

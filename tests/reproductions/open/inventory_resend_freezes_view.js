// Each loan of a character resends its unchanged inventory, and its view then gets no entries.
// --control has the payer in the same district.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer } from "../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.book]
kind = "item"
fields.text = { type = "text", visibility = "controller" }`, script: `
nimbara.define_action("write_book", function(actor, number)
  nimbara.mint_item(actor, "book", 1, { fields = { text = string.rep("x", 5000) .. number } })
end)
nimbara.define_action("pay_player", function(actor, _, target) nimbara.transfer_money(actor, target, 1) end, { allows_remote_target = true })` });
const [collector, payer] = await cluster.connectClients("collector", "payer");
await teleportPlayer(payer, IS_CONTROL ? 600 : 1900, 50);
for (let number = 0; number < 100; ++number) await callAction(collector, "write_book", number);
await sleep(2000);
for (let index = 0; index < 10; ++index, await sleep(200)) await callAction(payer, "pay_player", null, collector.self.id);
await teleportPlayer(payer, 100, 50);
expectEqual("whether a player 50 m away enters the view within 2 s", await pollCondition(() => collector.objects.has(payer.self.id), 2000), true);

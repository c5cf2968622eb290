// If an item's on_key_claim fails in a root of 8 MiB, the size limit also refuses the kept call. The claim then stays
// pending, and none of the holder's timers or script messages runs until the holder frees capacity.
// --control leaves 1 kB free.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: '[types.book]\nkind = "item"\n[types.book.fields]\ntext = { type = "text" }\n' +
    '[types.phone]\nkind = "item"\n[types.phone.fields]\nnumber = { type = "text" }',
  script: `
nimbara.define_action("mint_books", function(player, values)
  for _ = 1, values.count do nimbara.mint_item(player, "book", 1, { fields = { text = string.rep("x", values.byte_count) } }) end
end)
nimbara.define_action("resize_book", function(_, values) values.book.fields.text = string.rep("x", values.byte_count) end)
nimbara.define_action("claim_number", function(_, phone) nimbara.claim_key(phone, "phone:555-0100") end)
nimbara.on_key_claim(function(phone, key, is_claimed) if is_claimed then phone.fields.number = key end end)
nimbara.define_action("start_job", function(player) nimbara.set_timer(player, "wage", 1) end)
nimbara.on_timer("wage", function(player) nimbara.mint_money(player, 7) end)
nimbara.define_action("send_payment", function(player, recipient) nimbara.send_message(player, recipient, "payment", { money = 100 }) end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
const phone = await callAction(ada, "mint", { type: "phone" });
const book = await callAction(ada, "mint", { type: "book" });
let byteCount = 2000;
await callAction(ada, "resize_book", { book, byte_count: byteCount });
for (const [count, byte_count] of [[100, 8000], [10, 8000], [1, 4000]]) {
  while ((await ada.actions.call("mint_books", { count, byte_count })).isOk);
}
for (let increment = 4096; increment >= 1; increment /= 2) {
  if ((await ada.actions.call("resize_book", { book, byte_count: byteCount + increment })).isOk) byteCount += increment;
}
assert.equal((await ada.actions.call("resize_book", { book, byte_count: byteCount + 1 })).code, "limit_exceeded");
await callAction(ada, "resize_book", { book, byte_count: byteCount - (IS_CONTROL ? 1000 : 20) });

await callAction(ada, "claim_number", phone);
await callAction(ada, "start_job");
await pollCondition(() => ada.privateState.balance === 507, 3000);
await callAction(bob, "send_payment", ada.self.id);
await pollCondition(() => ada.privateState.balance === 607, 10_000);
expectEqual("ada's balance after a wage of 7 and a payment of 100", ada.privateState.balance, 607);

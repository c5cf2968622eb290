// An `invoke` has Ada's e-mail address, 8 other objects, a long note, and then Ada. The history truncates these arguments, and her erasure
// keeps the address in them and in the event's payload. --control has 7 other objects.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.ring]\nkind = "item"', script: `nimbara.define_action("deliver_order", function(_, order)
  nimbara.emit_event("sale", {email = order.email})
end, {is_privileged = true})` });
const email = "ada.quill@example.org";
const [ada, bob] = await cluster.connectClients("ada", "bob");
const items = [];
while (items.length < (IS_CONTROL ? 7 : 8)) items.push({ object: String(await callAction(bob, "mint", { type: "ring" })) });
await cluster.requireApi("invoke", { action: "deliver_order", arguments: { email, items, note: "x".repeat(5000), recipient: { object: String(ada.self.id) } } });
const hasEmail = async () => JSON.stringify(await cluster.requireApi("events?after=0&names=sale")).includes(email);
await waitUntil("the history has the sale", hasEmail);
assert.ok([200, 202].includes((await cluster.callApi("erase", { account: "ada" })).status));
await waitUntil("the staff log has `erased`", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
expectEqual("whether the history has the erased user's address", await hasEmail(), false);

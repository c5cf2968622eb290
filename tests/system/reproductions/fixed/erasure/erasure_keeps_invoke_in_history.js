// A shop's `invoke` names Ada in its arguments, with her e-mail address. It pays her and emits an event. Her erasure removes those
// arguments from the staff log and from the payment's entry, but the event's entry keeps them. In --control she is the `invoke`'s target.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  hasConsole: true,
  script: `nimbara.define_action("deliver_order", function(_, order)
  nimbara.mint_money(order.buyer, 100)
  nimbara.emit_event("sale", {amount = 100})
end, {is_privileged = true, allows_remote_target = true})`,
});
const email = "ada.quill@example.org";
const ada = await cluster.connectClient("ada");
await cluster.requireApi("invoke", { action: "deliver_order", arguments: { buyer: { object: String(ada.self.id) }, email }, account: IS_CONTROL ? "ada" : undefined });
const listNames = async () => (await cluster.requireApi("events?after=0&names=*")).entries.filter((entry) => JSON.stringify(entry).includes(email)).map(({ name }) => name);
await waitUntil("the history has the sale", async () => (await listNames()).includes("sale"));
assert.ok([200, 202].includes((await cluster.callApi("erase", { account: "ada" })).status));
await waitUntil("the staff log has `erased`", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
assert.ok(!JSON.stringify(await cluster.requireApi("log")).includes(email));
expectEqual("the list of entries with the erased user's address", await listNames(), []);

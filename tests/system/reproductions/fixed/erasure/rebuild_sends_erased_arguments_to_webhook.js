// A shop's `invoke` names Ada in its arguments, with her e-mail address. After her erasure the history is rebuilt, which sends the
// unacknowledged entry to the webhook again, with the address. In --control the event's payload also names Ada.
// Variants: --target
import assert from "node:assert/strict";
import fs from "node:fs";
import { IS_CONTROL, expectEqual, hasOption, waitUntil } from "../../harness/index.js";
import { startWebhookCluster } from "../../harness/webhooks.js";

const { cluster, requests } = await startWebhookCluster('secret_file = "secret"\nincludes_private_text = true', (_, response) => response.writeHead(503).end(),
  `nimbara.define_action("deliver_order", function(_, order)
  nimbara.emit_event("notice", {email = order.email, buyer = ${IS_CONTROL} and order.buyer or nil})
end, {is_privileged = true, allows_remote_target = true})`);
await cluster.waitForConsole();
const email = "ada.quill@example.org";
const ada = await cluster.connectClient("ada");
await cluster.requireApi("invoke", hasOption("--target") ? { action: "deliver_order", arguments: { email }, account: "ada" }
  : { action: "deliver_order", arguments: { buyer: { object: String(ada.self.id) }, email } });
await waitUntil("the webhook has the event", () => JSON.stringify(requests).includes(email));
assert.ok([200, 202].includes((await cluster.callApi("erase", { account: "ada" })).status));
await waitUntil("the staff log has `erased`", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
assert.ok(!JSON.stringify(await cluster.requireApi("events?after=0&names=*")).includes(email));
await cluster.restartConsole(() => {
  requests.length = 0;
  fs.rmSync(`${cluster.directory}/history`, { recursive: true });
});
await waitUntil("the webhook has the event again", () => JSON.stringify(requests).includes('"notice"'));
console.log(JSON.stringify(requests));
expectEqual("whether the webhook gets the erased address after the erasure", JSON.stringify(requests).includes(email), false);

// An `invoke` has Ada's e-mail address, a long note, Ada, and 8 older characters. The history truncates these arguments, and lists only
// the 8 lowest ids, so her erasure keeps the address in the event's payload. --control has 7 older characters.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, script: `nimbara.define_action("deliver_order", function(_, order)
  for _ = 1, 2 do nimbara.emit_event("sale", {email = order.email}) end
end, {is_privileged = true})` });
const email = "ada.quill@example.org";
const guests = await cluster.connectClients(...Array.from({ length: IS_CONTROL ? 7 : 8 }, (_, index) => `guest${index}`));
const ada = await cluster.connectClient("ada");
const guestIds = guests.map(({ self }) => ({ object: String(self.id) }));
await cluster.requireApi("invoke", { action: "deliver_order", arguments: { email, guestIds, note: "x".repeat(5000), recipient: { object: String(ada.self.id) } } });
const hasEmail = async () => JSON.stringify(await cluster.requireApi("events?after=0&names=sale")).includes(email);
await waitUntil("the history has the sale", hasEmail);
assert.ok([200, 202].includes((await cluster.callApi("erase", { account: "ada" })).status));
await waitUntil("the staff log has `erased`", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
expectEqual("whether the history has the erased user's address", await hasEmail(), false);
await cluster.restartConsole(() => fs.rmSync(`${cluster.directory}/history`, { recursive: true }));
await waitUntil("the rebuilt history has the sales", async () => (await cluster.requireApi("events?after=0&names=sale")).entries.length === 2);
expectEqual("whether the rebuilt history has that address", await hasEmail(), false);

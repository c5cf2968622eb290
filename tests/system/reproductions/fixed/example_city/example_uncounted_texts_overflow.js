// The example city didn't count the texts that 0.3.0 stored, so such an inbox accepted 40. With pending offers they
// exceeded the 8 KiB of server fields, and a text was lost without a notice. In --control the phone's script never changes.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, readExampleCity, waitUntil } from "../../harness/index.js";

const files = readExampleCity();
const makeSetupScript = (version) => `
nimbara.define_action("get_version", function() return ${version} end)
nimbara.define_action("prepare_seller", function(player, buyer)
  nimbara.teleport(player, buyer.position)
  return nimbara.mint_item(player, "parcel")
end)`;
files["scripts/setup.lua"] = makeSetupScript(1);
// No offer expires on a busy machine.
files["scripts/trade.lua"] = files["scripts/trade.lua"].replace(/OFFER_TIMEOUT_S = \d+/, "OFFER_TIMEOUT_S = 600");
const phoneScript = files["scripts/phone.lua"];
if (!IS_CONTROL) files["scripts/phone.lua"] = phoneScript.replace('nimbara.refuse("the inbox is full")', "table.remove(inbox, 1)");
assert.equal(files["scripts/phone.lua"] === phoneScript, IS_CONTROL);
const cluster = await Cluster.start({ files });
const [recipient, sender] = await cluster.connectClients("ada", "bob");
const phoneNumber = await waitUntil("ada has a phone number", () => recipient.privateState.fields.phone_number);
let confirmedCount = 0; // Without the texts that were reported as undelivered.
let receivedCount = 0;
recipient.onEvent("notice", ({ text }) => (receivedCount += text.startsWith("Text from")));
sender.onEvent("notice", ({ text }) => (confirmedCount -= text.startsWith("Not delivered")));
async function sendTexts() {
  for (let index = 0; index < 20; ++index) {
    if ((await sender.actions.call("text", { to: phoneNumber, text: "x".repeat(160) })).isOk) ++confirmedCount;
  }
  expectEqual("whether each text arrives or is reported", await pollCondition(() => receivedCount === confirmedCount, 60_000), true);
}
await sendTexts();
await cluster.applyFiles({ "scripts/phone.lua": phoneScript, "scripts/setup.lua": makeSetupScript(2) });
await waitUntil("the edit has loaded", async () => (await callAction(sender, "get_version")) === 2);
for (let index = 0; index < 3; ++index) {
  const seller = await cluster.connectClient(`seller${index}`);
  const item = await callAction(seller, "prepare_seller", recipient.self.id);
  await Promise.all(Array.from({ length: 8 }, () => seller.actions.call("offer", { item, price: 1 }, recipient.self.id)));
}
await sendTexts();
expectEqual("the number of delivered texts", confirmedCount, 20);
expectEqual("the number of texts in the inbox", (await callAction(recipient, "inbox")).length, confirmedCount);

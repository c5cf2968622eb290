// The example city confirms the 21st unread text, and deletes the first. --control sends 20.
import { Cluster, IS_CONTROL, callAction, expectEqual, readExampleCity, waitUntil } from "../harness/index.js";

const cluster = await Cluster.start({ files: readExampleCity() });
const [recipient, sender] = await cluster.connectClients("ada", "bob");
const phoneNumber = await waitUntil("ada has a phone number", () => recipient.privateState.fields.phone_number);
let receivedCount = 0;
recipient.onEvent("notice", ({ text }) => (receivedCount += text.startsWith("Text from")));
const sendText = async (text) => (await sender.actions.call("text", { to: phoneNumber, text })).isOk;
const confirmedTexts = [];
for (let index = 0; index < (IS_CONTROL ? 20 : 21); ++index) {
  if (await sendText(`text ${index}`)) confirmedTexts.push(`text ${index}`);
}
await waitUntil("at least 20 texts, and every confirmed one, have arrived", () => receivedCount === Math.max(20, confirmedTexts.length));
expectEqual("the inbox", (await callAction(recipient, "inbox")).map(({ text }) => text), confirmedTexts);
await waitUntil("the empty inbox accepts a text", () => sendText("another text"));

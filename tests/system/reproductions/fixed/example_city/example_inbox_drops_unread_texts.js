// The example city accepted the 21st unread text, deleted the first, and told nobody. --control sends 20.
import { Cluster, IS_CONTROL, callAction, expectEqual, readExampleCity, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ files: readExampleCity() });
const [recipient, sender] = await cluster.connectClients("ada", "bob");
const phoneNumber = await waitUntil("ada has a phone number", () => recipient.privateState.fields.phone_number);
let receivedCount = 0;
const refusalNotices = [];
recipient.onEvent("notice", ({ text }) => (receivedCount += text.startsWith("Text from")));
sender.onEvent("notice", ({ text }) => text.startsWith("Not delivered") && refusalNotices.push(text));
const texts = Array.from({ length: IS_CONTROL ? 20 : 21 }, (_, index) => `text ${index}`);
for (const text of texts) await callAction(sender, "text", { to: phoneNumber, text });
await waitUntil("every text has arrived or returned", () => receivedCount + refusalNotices.length === texts.length);
expectEqual("the inbox", (await callAction(recipient, "inbox")).map(({ text }) => text), texts.slice(0, 20));
expectEqual("the sender's notices", refusalNotices, texts.slice(20).map((text) => `Not delivered to ${phoneNumber}: ${text}`));
await callAction(sender, "text", { to: phoneNumber, text: "another text" });
await waitUntil("the empty inbox accepts a text", () => receivedCount === 21);

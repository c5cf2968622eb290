// In the example city, a text to a full inbox has the result ok. If its sender's connection is down when it returns,
// the next login reports no undelivered text. In --control the sender logs out instead.
import { Cluster, IS_CONTROL, ProxyGroup, callAction, expectEqual, pollCondition, readEnlargedExampleCity, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, files: readEnlargedExampleCity() });
const proxies = await ProxyGroup.start(cluster.gateways);
const sender = await cluster.connectClient("bob", { gateways: proxies.addresses });
const [recipient, secondSender] = await cluster.connectClients("ada", "cyd");
await waitUntil("every player has a phone number", () => [sender, recipient, secondSender].every((client) => client.privateState.fields.phone_number));

function recordNotices(client, pattern) {
  const texts = [];
  client.onEvent("notice", ({ text }) => pattern.test(text) && texts.push(text));
  return texts;
}

const sendText = (client) => callAction(client, "text", { to: recipient.privateState.fields.phone_number, text: "hello" });
const receivedNotices = recordNotices(recipient, /^Text from/);
const secondSenderNotices = recordNotices(secondSender, /not delivered/i);
for (let index = 0; index < 20; ++index) await sendText(sender);
await waitUntil("the inbox is full", () => receivedNotices.length === 20);
await teleportPlayer(recipient, 1900, 500);
await callAction(recipient, "phone"); // Its result comes from district 1.
await cluster.stopProcesses("node-1"); // Delays the refusal.
await sendText(sender);
await sendText(secondSender);
if (IS_CONTROL) await sender.logout();
else proxies.stallTraffic();
cluster.startProcesses("node-1");
await waitUntil("the later text has returned", () => secondSenderNotices.length === 1);

const nextSession = cluster.startClient("bob");
const notices = recordNotices(nextSession, /not delivered/i);
await nextSession.ready;
expectEqual("whether the next login reports the undelivered text", await pollCondition(() => notices.length > 0, 15_000), true);

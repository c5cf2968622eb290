// In the example city, a player of a healthy district can't read its own inbox while shard 0 is down, and its later
// actions wait 20 s. --control stops no shard.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, readEnlargedExampleCity, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, files: readEnlargedExampleCity() });
const [recipient, sender] = await cluster.connectClients("ada", "bob");
const phoneNumber = await waitUntil("ada has a phone number", () => recipient.privateState.fields.phone_number);
let receivedCount = 0;
recipient.onEvent("notice", ({ text }) => (receivedCount += text.startsWith("Text from")));
await callAction(sender, "text", { to: phoneNumber, text: "hello" });
await waitUntil("the text has arrived", () => receivedCount === 1);
await teleportPlayer(recipient, 1900, 500);
await callAction(recipient, "phone"); // Its result comes from district 1.
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(0));
expectEqual("the result of the action inbox", await awaitResultCode(recipient.actions.call("inbox")), "ok");

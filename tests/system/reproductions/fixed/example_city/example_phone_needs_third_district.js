// In the example city, a text moves the recipient's phone line to the sender's district. While that district is down,
// players of a healthy one can't text each other. --control omits the text from the other district.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, readEnlargedExampleCity, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, files: readEnlargedExampleCity() });
const clients = await cluster.connectClients("ada", "bob", "cyd");
const [recipient, nearbySender, distantSender] = clients;
await waitUntil("every player has a phone number", () => clients.every((client) => client.privateState.fields.phone_number));
const text = { to: recipient.privateState.fields.phone_number, text: "hello" };
let receivedCount = 0;
recipient.onEvent("notice", (notice) => (receivedCount += notice.text.startsWith("Text from")));
await teleportPlayer(distantSender, 1900, 500);
await callAction(IS_CONTROL ? nearbySender : distantSender, "text", text);
await waitUntil("the first text has arrived", () => receivedCount === 1);
await sleep(5000); // A loan would have ended by now.
await cluster.stopProcesses(cluster.listReplicaNames(1));
expectEqual("the result of a text within district 0", await awaitResultCode(nearbySender.actions.call("text", text)), "ok");

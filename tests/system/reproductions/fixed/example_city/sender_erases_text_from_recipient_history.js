// A sender who floods its own phone erases its earlier text from the recipient's history, which reports no dropped events.
// In --control a third player floods its own phone.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, readExampleCity, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, files: readExampleCity(),
  configureProcesses: ({ directory }) => fs.appendFileSync(`${directory}/cluster.toml`, '\n[history]\nplayer_event_size = "64KiB"\n') });
const [recipient, sender, bystander] = await cluster.connectClients("recipient", "sender", "bystander");
const getNumber = (client) => waitUntil("the player has a phone number", () => callAction(client, "phone"));
await callAction(sender, "text", { to: await getNumber(recipient), text: "evidence" });
const isEvidence = (entry) => JSON.stringify(entry).includes("evidence");
await cluster.waitForEntry("recipient", isEvidence);
const flooder = IS_CONTROL ? bystander : sender;
const to = await getNumber(flooder);
for (let round = 0; round < 30; ++round) {
  await Promise.all(Array.from({ length: 10 }, () => callAction(flooder, "text", { to, text: "x".repeat(100) })));
  await sleep(100);
  await callAction(flooder, "inbox");
}
await cluster.waitForHistory(flooder);
await sleep(1500);
const { entries, dropped_events } = await cluster.requireApi("history?object=recipient&limit=10000");
expectEqual("whether the recipient's history has the text, or reports dropped events", entries.some(isEvidence) || dropped_events.length > 0, true);

// One player's messages to 30 recipients get 30 times player_event_size, so event_size drops the chat of a bystander.
// --control sends the same number of messages to one recipient.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, readExampleCity, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, files: readExampleCity(),
  configureProcesses: ({ directory }) => fs.appendFileSync(`${directory}/cluster.toml`, '\n[history]\nplayer_event_size = "32KiB"\nevent_size = "192KiB"\n') });
const [sender, bystander, ...recipients] = await cluster.connectClients("sender", "bystander", ...Array.from({ length: 30 }, (_, index) => `recipient${index}`));
const getNumber = (client) => waitUntil("the player has a phone number", () => callAction(client, "phone"));
const numbers = await Promise.all(recipients.map(getNumber));
for (let index = 0; index < 30; ++index, await sleep(50)) await callAction(bystander, "text", { to: await getNumber(bystander), text: `evidence ${"x".repeat(90)}` });
async function countEvidence() {
  await cluster.waitForHistory(sender);
  await sleep(1500);
  return (await cluster.requireApi("history?object=bystander&limit=10000")).entries.filter((entry) => JSON.stringify(entry).includes("evidence")).length;
}
const expectedCount = await countEvidence();
for (let round = 0; round < 90; ++round) {
  const index = IS_CONTROL ? 0 : round % recipients.length;
  await Promise.all(Array.from({ length: 10 }, () => callAction(sender, "text", { to: numbers[index], text: "x".repeat(100) })));
  await sleep(100);
  await callAction(recipients[index], "inbox");
}
expectEqual("the number of the bystander's entries", await countEvidence(), expectedCount);

// A player who floods an action that sends a message makes the history drop the recipient's events.
// In --control the flooder texts itself.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, readExampleCity, requireCommand, runCommand, waitUntil } from "../../harness/index.js";

const files = readExampleCity(); // With a phone that accepts 1,000 texts, and stores none.
files["scripts/phone.lua"] = files["scripts/phone.lua"].replace("MAX_INBOX_SIZE = 20", "MAX_INBOX_SIZE = 1000").replace("table.insert(inbox, entry)", "");
const cluster = await Cluster.start({ hasConsole: true, files,
  configureProcesses: ({ directory }) => fs.appendFileSync(`${directory}/cluster.toml`, '\n[history]\nplayer_event_size = "64KiB"\n') });
const [victim, friend, flooder] = await cluster.connectClients("victim", "friend", "flooder");
const getNumber = (client) => waitUntil("the player has a phone number", () => callAction(client, "phone"));
await callAction(friend, "text", { to: await getNumber(victim), text: "evidence" });
const hasEvidence = async () => (await requireCommand("history", "victim", cluster.directory, "--limit", 10_000)).includes("evidence");
await waitUntil("the history has the victim", async () => (await runCommand("history", "victim", cluster.directory)).exitCode === 0);
await waitUntil("the history has the friend's text", hasEvidence);
const to = await getNumber(IS_CONTROL ? flooder : victim);
await Promise.all(Array.from({ length: 400 }, () => callAction(flooder, "text", { to, text: "x".repeat(100) })));
expectEqual("whether the victim's history loses the friend's text", await pollCondition(async () => !(await hasEvidence()), 20_000), false);

// A user's message waits for a stopped node while the console restarts. Its handler then emits the user's text as an event. After the user's
// erasure the history still has that text, although the user has caused the entry. --control omits the console's restart.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, sleep, teleportPlayer } from "../../harness/index.js";

const TEXT = "My address is 12 Mill Lane";
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: `
nimbara.define_action("send_text", function(player, text)
  nimbara.send_message(player, nimbara.find_by_key("account:bob"), "text", {arguments = text})
end)
nimbara.on_message("text", function(receiver, message) nimbara.emit_event("text", message.arguments, {character = receiver}) end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1800, 1800);
await cluster.waitUntilConsoleShowsShard("bob", 1);
await cluster.stopProcesses("node-1");
await callAction(ada, "send_text", TEXT);
await sleep(2000);
if (!IS_CONTROL) await cluster.restartConsole();
cluster.startProcesses("node-1");
await cluster.waitForEntry("bob", ({ name }) => name === "text");
await requireCommand("staff", "erase", "ada", cluster.directory);
const { entries } = await cluster.requireApi("history?object=bob&limit=10000");
expectEqual("the number of entries with the erased user's text", entries.filter((entry) => JSON.stringify(entry).includes(TEXT)).length, 0);

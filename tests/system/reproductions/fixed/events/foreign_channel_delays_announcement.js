// While a player's district is down, chat in a channel that it has never joined delays an announcement by 12 s and raises
// the gap flag. With --lent the player's district is healthy and its borrower's is down. With --restart its gateway also
// restarts during that wait, and the announcement is lost. --control omits the chat.
// Variants: --lent --restart
import { Cluster, IS_CONTROL, callAction, expectAtMost, expectEqual, hasOption, pollCondition, recordChat, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

let proxies;
const configureProcesses = async (cluster) => (proxies = await cluster.addProxies("node-1", 1));
const cluster = await Cluster.start({ shardCount: 2, configureProcesses, tables: "[channels.radio]\nis_open = true", script: `
nimbara.define_action("get_balance", function(_, target) return target.balance end)
nimbara.define_action("announce", function() nimbara.emit_event("chat", { text = "announcement" }, { channel = "*" }) end)` });
const [listener, speaker, borrower] = await cluster.connectClients("listener", "speaker", "borrower");
await requireOk(speaker.actions.joinChannel("radio"));
await teleportPlayer(hasOption("--lent") ? borrower : listener, 1800, 1800);
await sleep(1000);
if (hasOption("--lent")) {
  // The loan starts after one round trip of node-1, and returns after the second.
  proxies.setDelay(300);
  borrower.actions.call("get_balance", listener.self.id);
  await sleep(1100);
}
const chat = recordChat(listener);
await cluster.stopProcesses(cluster.listReplicaNames(1));
await sleep(2000);
if (!IS_CONTROL) await requireOk(speaker.actions.chat("hello", "radio"));
await callAction(speaker, "announce");
const saveTime = performance.now();
if (hasOption("--restart")) {
  await sleep(11_500);
  await cluster.stopProcesses("gateway-0");
  await sleep(4000);
  cluster.startProcesses("gateway-0");
}
await pollCondition(() => chat.texts.includes("announcement"), 15_000);
if (!hasOption("--restart")) expectAtMost("the announcement's delay in ms", performance.now() - saveTime, 5000);
expectEqual("the listener's events", chat.texts, ["announcement"]);

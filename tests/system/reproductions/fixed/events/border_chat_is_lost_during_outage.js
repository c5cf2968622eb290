// A player stands at a border while its district pauses for 14 s. It gets the gap flag instead of the local chat from the healthy
// district. With --wide the event is 1.7 km away and has a radius of 400 m, and still raises the flag. --control omits the pause.
// Variants: --wide
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, recordChat, sleep, teleportPlayer } from "../../harness/index.js";

const isWide = hasOption("--wide");
const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("emit_chat", function(player, radius) nimbara.emit_event("chat", { text = "hello" }, { near = player, radius = radius }) end)` });
const [listener, speaker] = await cluster.connectClients("listener", "speaker");
await teleportPlayer(listener, 1100, isWide ? 1800 : 100);
await teleportPlayer(speaker, 900, 100);
await sleep(2000);
const chat = recordChat(listener);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(200);
await callAction(speaker, "emit_chat", isWide ? 400 : 220);
await sleep(14_000);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
await sleep(3000);
expectEqual("the listener's chat", chat, { texts: isWide ? [] : ["hello"], hasEventGap: false });

// A player is sealed for a district that stops before the import. It gets no announcement while that district is down.
// --control omits the teleport.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, recordChat, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("depart", function(player) nimbara.teleport(player, { x = 1800, y = 1800 }) end)
nimbara.define_action("announce", function() nimbara.emit_event("chat", { text = "announcement" }, { channel = "*" }) end)` });
const [listener, speaker] = await cluster.connectClients("listener", "speaker");
const chat = recordChat(listener);
await sleep(1000);
for (const name of cluster.listReplicaNames(1)) cluster.sendSignal(name, "SIGSTOP");
if (!IS_CONTROL) listener.actions.call("depart");
await sleep(3000);
await callAction(speaker, "announce");
await pollCondition(() => chat.texts.length > 0, 10_000);
expectEqual("the listener's events", chat.texts, ["announcement"]);

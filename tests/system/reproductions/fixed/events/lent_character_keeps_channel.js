// A handler removes a player of another district from a closed channel and then emits to that channel. The removed player
// gets the event. With --join, an added player gets neither the event nor the gap flag. --control puts both players in one district.
// Variants: --join
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, recordChat, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const isJoin = hasOption("--join");
// The latency of node-0 puts a frame between the event and the return of the loan. Without it, that is a race.
const configureProcesses = async (cluster) => (await cluster.addProxies("node-0", 0)).setDelay(50);
const cluster = await Cluster.start({ shardCount: 2, configureProcesses, tables: "[channels.police]", script: `
nimbara.define_action("enlist", function(player) nimbara.set_channel_membership(player, "police", true) end)
nimbara.define_action("change_membership", function(_, officer)
  nimbara.set_channel_membership(officer, "police", ${isJoin})
  nimbara.emit_event("chat", { text = "the new code is 4711" }, { channel = "police" })
end)
nimbara.define_action("mark", function() nimbara.emit_event("chat", { text = "marker" }, { channel = "*" }) end)` });
const [chief, officer] = await cluster.connectClients("ada", "bob");
await teleportPlayer(chief, IS_CONTROL ? 800 : 1800, 1800);
if (!isJoin) await callAction(officer, "enlist");
await sleep(1000);
const chat = recordChat(officer);
await callAction(chief, "change_membership", officer.self.id);
await waitUntil("the membership has changed", () => officer.privateState.channels.includes("police") === isJoin);
await callAction(chief, "mark");
await waitUntil("the marker arrives", () => chat.texts.includes("marker"));
expectEqual("the officer's events", chat, { texts: isJoin ? ["the new code is 4711", "marker"] : ["marker"], hasEventGap: false });

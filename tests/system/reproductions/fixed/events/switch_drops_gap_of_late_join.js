// A gateway that has not seen a join skips the channel's chat after 2 s, and only it knows that. After a gateway restart the new member
// has neither the chat nor the gap flag. --control omits the restart.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

let proxies;
const configureProcesses = async (cluster) => (proxies = await cluster.addProxies("gateway-0", 1));
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, configureProcesses, tables: "[channels.police]", script: `
nimbara.define_action("add_member", function(_, officer) nimbara.set_channel_membership(officer, "police", true) end)` });
const officer = await cluster.connectClient("bob", { gateways: [cluster.gateways[0]] });
const chief = await cluster.connectClient("ada", { gateways: [cluster.gateways[1]] });
await teleportPlayer(officer, 1800, 1800);
await callAction(chief, "add_member", chief.self.id);
await sleep(1000);
const chat = recordChat(officer);

proxies.stallTraffic();
await callAction(chief, "add_member", officer.self.id);
await sleep(1000);
await requireOk(chief.actions.chat("hello", "police"));
await sleep(6000);
assert.deepEqual(officer.privateState.channels, []);
if (!IS_CONTROL) await cluster.stopProcesses("gateway-0");
proxies.resumeTraffic();
if (!IS_CONTROL) cluster.startProcesses("gateway-0");
await waitUntil("the officer sees the join", () => officer.privateState.channels.includes("police"));
await requireOk(chief.actions.chat("marker", "police"));
await waitUntil("the marker arrives", () => chat.texts.includes("marker"));
expectEqual("the officer's chat", chat, { texts: ["hello", "marker"], hasEventGap: false });

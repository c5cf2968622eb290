// A gateway that is cut off from a player's shard decides other shards' channel events by the last known memberships after 2 s. A
// removed member keeps receiving them. With --join, the player is added instead. --control omits the cut.
// Variants: --join
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const isJoin = hasOption("--join");
let proxies;
const configureProcesses = async (cluster) => (proxies = await cluster.addProxies("gateway-0", 1));
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, configureProcesses, tables: "[channels.police]", script: `
nimbara.define_action("set_membership", function(_, values) nimbara.set_channel_membership(values.officer, "police", values.is_member) end)
nimbara.define_action("is_member", function(_, officer) return #officer.channels > 0 end)
nimbara.define_action("mark", function() nimbara.emit_event("chat", { text = "marker" }, { channel = "*" }) end)` });
const officer = await cluster.connectClient("bob", { gateways: [cluster.gateways[0]] });
const chief = await cluster.connectClient("ada", { gateways: [cluster.gateways[1]] });
await teleportPlayer(officer, 1800, 1800);
await callAction(chief, "set_membership", { officer: chief.self.id, is_member: true });
await callAction(officer, "set_membership", { officer: officer.self.id, is_member: !isJoin });
const chat = recordChat(officer);

if (!IS_CONTROL) proxies.stallTraffic();
await callAction(chief, "set_membership", { officer: officer.self.id, is_member: isJoin });
await sleep(2000);
await waitUntil("the officer's shard has the change", async () => (await callAction(chief, "is_member", officer.self.id)) === isJoin);
await requireOk(chief.actions.chat("the new code is 4711", "police"));
await sleep(4000);
proxies.resumeTraffic();
await waitUntil("the officer sees the change", () => officer.privateState.channels.includes("police") === isJoin);
await callAction(chief, "mark");
await waitUntil("the marker arrives", () => chat.texts.includes("marker"));
expectEqual("the officer's chat", chat, { texts: isJoin ? ["the new code is 4711", "marker"] : ["marker"], hasEventGap: false });

// While the gateway's link to a member's shard stalls, an action emits to its channel, and a second one removes the member. The member
// gets neither the chat nor the gap flag. With --lent, the first action also borrows the member. --control omits the removal.
// Variants: --lent
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, recordChat, sleep, teleportPlayer, waitUntil } from "../harness/index.js";

let proxies;
const configureProcesses = async (cluster) => (proxies = await cluster.addProxies("gateway-0", 0));
const cluster = await Cluster.start({ shardCount: 2, configureProcesses, tables: "[channels.police]", script: `
nimbara.define_action("set_membership", function(_, values) nimbara.set_channel_membership(values.member, "police", values.is_member) end)
nimbara.define_action("report_balance", function(_, member) nimbara.emit_event("chat", { text = "balance " .. member.balance }, { channel = "police" }) end)
nimbara.define_action("emit_chat", function(_, channel) nimbara.emit_event("chat", { text = channel }, { channel = channel }) end)` });
const [chief, officer] = await cluster.connectClients("ada", "bob");
await teleportPlayer(chief, 1800, 1800);
const setMembership = (isMember) => callAction(chief, "set_membership", { member: officer.self.id, is_member: isMember });
const chat = recordChat(officer);
await setMembership(true);
await waitUntil("the officer sees the join", () => officer.privateState.channels.includes("police"));
await sleep(600);
proxies.stallTraffic();
if (hasOption("--lent")) await callAction(chief, "report_balance", officer.self.id);
else await callAction(chief, "emit_chat", "police");
await sleep(500);
await setMembership(IS_CONTROL);
await sleep(300);
proxies.resumeTraffic();
await callAction(chief, "emit_chat", "*");
await waitUntil("the broadcast arrives", () => chat.texts.includes("*"));
expectEqual("whether the officer has the chat or the gap flag", chat.texts.length === 2 || chat.hasEventGap, true);

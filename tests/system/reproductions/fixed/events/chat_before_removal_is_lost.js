// While the gateway's link to a member's shard stalls for 1 s, an action borrows the member and emits to its channel. A second action
// removes the member 0.5 s later. The member does not get the chat. --control omits the removal.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, recordChat, sleep, teleportPlayer } from "../../harness/index.js";

let proxies;
const configureProcesses = async (cluster) => (proxies = await cluster.addProxies("gateway-0", 0));
const cluster = await Cluster.start({ shardCount: 2, configureProcesses, tables: "[channels.police]", script: `
nimbara.define_action("set_membership", function(_, values) nimbara.set_channel_membership(values.member, "police", values.is_member) end)
nimbara.define_action("report_balance", function(_, member) nimbara.emit_event("chat", { text = "balance " .. member.balance }, { channel = "police" }) end)` });
const [chief, officer] = await cluster.connectClients("ada", "bob");
await teleportPlayer(chief, 1800, 1800);
const setMembership = (isMember) => callAction(chief, "set_membership", { member: officer.self.id, is_member: isMember });
const chat = recordChat(officer);
const trialCount = 20;
for (let trial = 0; trial < trialCount; ++trial) {
  await setMembership(true);
  await sleep(600);
  Object.assign(chat, { texts: [], hasEventGap: false });
  proxies.stallTraffic();
  await callAction(chief, "report_balance", officer.self.id);
  await sleep(500);
  await setMembership(IS_CONTROL);
  await sleep(300);
  proxies.resumeTraffic();
  await pollCondition(() => chat.texts.length > 0 || chat.hasEventGap, 20_000);
  expectEqual("the member's chat", chat, { texts: [`balance ${officer.privateState.balance}`], hasEventGap: false });
}

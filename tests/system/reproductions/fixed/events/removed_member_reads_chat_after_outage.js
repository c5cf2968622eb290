// A member is removed while the speaker's district is down. Chat that is sent 3 s after the confirmed removal runs with that
// district's lagging world clock, and the former member receives it when it reconnects. --control omits the outage.
// Variants: --partition
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, recordChat, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const shardProxies = [];
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, tables: "[channels.police]", async configureProcesses(cluster) {
  for (const shard of [0, 1]) for (const name of cluster.listReplicaNames(shard)) shardProxies.push(await cluster.addProxies(name, 1 - shard));
}, script: `
nimbara.define_action("set_membership", function(player, is_member) nimbara.set_channel_membership(player, "police", is_member) end)` });
const member = await cluster.connectClient("ada", { gateways: [cluster.gateways[0]] });
const speaker = await cluster.connectClient("bob", { gateways: [cluster.gateways[1]] });
await teleportPlayer(speaker, 1800, 1800);
for (const client of [member, speaker]) await callAction(client, "set_membership", true);
const chat = recordChat(member);
await sleep(1000);
const names = cluster.listReplicaNames(1);
if (!IS_CONTROL) await cluster.stopProcesses(names);
await sleep(8000);
await callAction(member, "set_membership", false);
await sleep(3000);
await cluster.stopProcesses("gateway-0");
if (hasOption("--partition")) for (const proxies of shardProxies) proxies.stallTraffic();
const result = speaker.actions.chat("after the removal", "police");
if (!IS_CONTROL) cluster.startProcesses(names);
await requireOk(result);
for (const proxies of shardProxies) proxies.resumeTraffic();
await sleep(1000);
cluster.startProcesses("gateway-0");
await callAction(member, "ping");
await sleep(3000);
expectEqual("the former member's chat", chat.texts, []);

// Teleports between districts make a partition's ticks lead the slots. Above 15 s of lead, the trail request of a resumed
// session starts in the future. The chat of a district that the player visited while it had no gateway is then lost without
// the gap flag. With --idle the player has been idle and stays in its district, and gets the flag although nothing is lost.
// --control omits the teleports.
// Variants: --idle
import { raiseTickLead } from "../../harness/district_faults.js";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const isIdle = hasOption("--idle");
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, script: `
nimbara.define_action("displace", function(_, values) nimbara.teleport(values.target, { x = values.x, y = 50 }) end)` });
const listener = await cluster.connectClient("listener", { gateways: [cluster.gateways[0]] });
const { speaker, walker } = await raiseTickLead(cluster, IS_CONTROL ? -Infinity : 16_000);
if (!isIdle) await teleportPlayer(listener, 60, 50);
await sleep(2000);
const chat = recordChat(listener);
await cluster.stopProcesses("gateway-0");
if (!isIdle) {
  await callAction(walker, "displace", { target: listener.self.id, x: 1802 });
  await waitUntil("the speaker sees the listener", () => speaker.objects.has(listener.self.id));
  await sleep(500);
  await requireOk(speaker.actions.chat("hello"));
  await sleep(500);
}
await callAction(isIdle ? walker : speaker, "displace", { target: listener.self.id, x: 70 });
await sleep(1000);
cluster.startProcesses("gateway-0");
await waitUntil("the listener has resumed", () => listener.location.x === 70);
await sleep(4000);
expectEqual("the listener's chat", chat, { texts: isIdle ? [] : ["hello"], hasEventGap: false });

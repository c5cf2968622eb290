// Teleports between districts make a partition's ticks lead the slots. Above 15 s of lead, the trail request of a resumed
// session starts in the future. The chat of a district that the player visited while it had no gateway is then lost without
// the gap flag. With --idle the player has been idle and stays in its district, and gets the flag although nothing is lost.
// --control omits the teleports.
// Variants: --idle
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const isIdle = hasOption("--idle");
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, script: `
nimbara.define_action("displace", function(_, values) nimbara.teleport(values.target, { x = values.x, y = 50 }) end)` });
const listener = await cluster.connectClient("listener", { gateways: [cluster.gateways[0]] });
const [speaker, walker, ...travelers] = await Promise.all(Array.from({ length: 14 }, (_, index) =>
  cluster.connectClient(`player${index}`, { gateways: [cluster.gateways[1]] })));
await teleportPlayer(speaker, 1800, 50);
walker.move({ x: 0, y: 1 });
await walker.confirmMove();
const getTickOffsetMs = () => 50 * walker.self.tick - performance.now();
const finalOffsetMs = getTickOffsetMs() + (IS_CONTROL ? -Infinity : 16_000);
await Promise.all(travelers.map(async (traveler) => {
  for (let index = 0; getTickOffsetMs() < finalOffsetMs; ++index) {
    await teleportPlayer(traveler, index % 2 ? 200 : 1800, 1000);
    await sleep(100 * Math.random());
  }
}));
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

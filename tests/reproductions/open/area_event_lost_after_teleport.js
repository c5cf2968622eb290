// A listener that is teleported while its gateway is paused loses an earlier area event, without the gap
// flag. With --four-shards its only gateway is down, and it changes its district. --control omits the teleport.
// Variants: --four-shards
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, pollCondition, recordChat, requireOk, sleep } from "../harness/index.js";

const hasFourShards = hasOption("--four-shards");
const cluster = await Cluster.start({ shardCount: hasFourShards ? 4 : 1, gatewayCount: 3, sideM: 4000 });
const speaker = await cluster.connectClient("speaker", { claims: { privileged: true }, gateways: cluster.gateways.slice(2) });
for (let trial = 0; trial < 10; ++trial) {
  const listener = await cluster.connectClient(`listener-${trial}`, { gateways: cluster.gateways.slice(0, hasFourShards ? 1 : 2) });
  await sleep(2500);
  const chat = recordChat(listener);
  const gatewayName = cluster.getGatewayName(listener.activeGateway);
  if (hasFourShards) await cluster.stopProcesses(gatewayName);
  else cluster.sendSignal(gatewayName, "SIGSTOP");
  await requireOk(speaker.actions.chat(`text ${trial}`));
  await sleep(hasFourShards ? 1000 : 100);
  if (!IS_CONTROL) await requireOk(speaker.actions.teleport({ x: 3500, y: 3500 }, listener.self.id));
  await sleep(1000);
  if (hasFourShards) cluster.startProcesses(gatewayName);
  else cluster.sendSignal(gatewayName, "SIGCONT");
  await callAction(listener, "ping");
  expectEqual("whether the listener gets the chat or the gap flag", await pollCondition(() => chat.texts.length > 0 || chat.hasEventGap, 4000), true);
  await listener.logout();
}

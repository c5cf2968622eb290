// A player who reconnects within 15 s gets the gap flag instead of an area event, if the shard that it has left
// meanwhile is silent for 3 s. --control keeps that shard running.
import { Cluster, IS_CONTROL, callAction, expectEqual, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2 });
const [listener, speaker] = await Promise.all(["listener", "speaker"].map((account, index) =>
  cluster.connectClient(account, { gateways: [cluster.gateways[index]], claims: { privileged: true } })));
const waitForPlayerCount = (shard, expectedCount) => waitUntil(`shard ${shard} has ${expectedCount} players`, async () =>
  (await cluster.fetchStatus(shard)).partitions?.reduce((sum, { player_count = 0 }) => sum + Number(player_count), 0) === expectedCount);
const chat = recordChat(listener);
await Promise.all([teleportPlayer(speaker, 995, 50), teleportPlayer(listener, 1500, 50)]);
await waitForPlayerCount(1, 1);
await teleportPlayer(listener, 1005, 50);
await sleep(1000);
await cluster.stopProcesses("gateway-0");
await requireOk(speaker.actions.chat("hello"));
await sleep(1000);
await requireOk(speaker.actions.teleport({ x: 900, y: 50 }, listener.self));
await waitForPlayerCount(0, 2);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
cluster.startProcesses("gateway-0");
await callAction(listener, "ping");
await waitUntil("the listener has the chat or the gap flag", () => chat.texts.length > 0 || chat.hasEventGap);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
await sleep(2000);
expectEqual("the listener's chat", chat.texts, ["hello"]);

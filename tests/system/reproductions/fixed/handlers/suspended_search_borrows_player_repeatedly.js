// A message reads a player of a healthy district, and then searches near a paused one. Each cell change of its receiver resumes
// it, and it keeps that player's loan for another second. --control omits the pause.
// Needs an idle machine.
import { Cluster, IS_CONTROL, callAction, expectAtMost, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, script: `
nimbara.define_action("send_order", function(player, receiver) nimbara.send_message(player, receiver, "order") end)
nimbara.define_action("get_self", function(player) return player end)
nimbara.on_message("order", function(receiver, message) if message.sender.is_online then nimbara.find_nearby(receiver, 5) end end)` });
const [sender, receiver] = await cluster.connectClients("ada", "bob");
await teleportPlayer(sender, 100, 1900);
await teleportPlayer(receiver, 900, 300);
await sleep(1000);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(2), "SIGSTOP");
await callAction(sender, "send_order", await callAction(receiver, "get_self"));
await sleep(5000);
const waitsMs = [];
for (let count = 0; count < 9; ++count) {
  await teleportPlayer(receiver, 900, count % 2 ? 300 : 200);
  await sleep(200);
  const startTime = performance.now();
  await callAction(sender, "ping");
  waitsMs.push(Math.round(performance.now() - startTime));
}
expectAtMost("the median wait of the sender's actions in ms", waitsMs.toSorted((first, second) => first - second)[4], 500);

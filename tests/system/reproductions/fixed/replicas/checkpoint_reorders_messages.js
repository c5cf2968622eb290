// Messages to a stationary target reorder if their shard restarts from a checkpoint while it locates the target.
// --control omits the restart.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, nodeCount: 4, tables: '[types.character.fields]\nnumbers = { type = "table" }', script: `
nimbara.define_action("send_number", function(player, values) nimbara.send_message(player, values.target, "number", {arguments = values.number}) end)
nimbara.on_message("number", function(player, message) table.insert(player.fields.numbers, message.arguments) end)
nimbara.define_action("get_numbers", function(player) return player.fields.numbers end)`,
configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(0)) cluster.commandLines.get(name).push("--checkpoint-interval", 100_000);
} });
const [sender, receiver] = await cluster.connectClients("sender", "receiver");
await teleportPlayer(receiver, 1900, 50);
await sleep(1000);
await cluster.stopProcesses(cluster.listReplicaNames(1));
const numbers = Array.from({ length: 20 }, (_, index) => index);
for (const number of numbers) {
  await teleportPlayer(sender, ...(number % 2 ? [50, 50] : [900, 1900])); // Another node of the same district.
  await sleep(150);
  await callAction(sender, "send_number", { target: receiver.self.id, number });
}
for (let count = 0; count < 40; ++count) await callAction(sender, "ping", "x".repeat(8000));
await sleep(1000);
if (!IS_CONTROL) {
  await cluster.stopProcesses(cluster.listReplicaNames(0));
  cluster.startProcesses(cluster.listReplicaNames(0));
}
cluster.startProcesses(cluster.listReplicaNames(1));
await waitUntil("every message has arrived", async () => (await callAction(receiver, "get_numbers")).length === numbers.length);
expectEqual("the order of arrival", String(await callAction(receiver, "get_numbers")), String(numbers));

// Shard 1 has lost the sending of an item to shard 0, and recovers while the unrelated shard 3 is down. It discards no item until shard 3
// returns. The sender passes its copy on meanwhile, and both copies stay. --control omits the outage.
import fs from "node:fs";
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, tables: '[types.book]\nkind = "item"', script: `
nimbara.on_message("parcel", function() end)
nimbara.define_action("count_items", function(player) return #player.items end)
nimbara.define_action("send_items", function(player, recipient) nimbara.send_message(player, recipient, "parcel", {items = player.items}) end)` });
const [sender, recipient, bystander] = await cluster.connectClients("ada", "bob", "carol");
for (const client of [sender, bystander]) await teleportPlayer(client, 50, 1900);
await callAction(sender, "mint", { type: "book", quantity: 1 });
await sleep(1000);
const shards = [1];
const emptyNames = [];
for (const shard of shards) {
  await cluster.waitForVoters(shard, 3);
  await sleep(1500);
  const leaderName = await cluster.findLeaderName(shard);
  const [survivorName, followerName] = cluster.listReplicaNames(shard).filter((name) => name !== leaderName);
  await cluster.stopProcesses(survivorName);
  emptyNames.push(leaderName, followerName);
}
await callAction(sender, "send_items", recipient.self.id);
await waitUntil("the item has arrived", () => recipient.privateState.inventory.length === 1);
await sleep(1500);
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(3));
await recipient.logout();
await cluster.stopProcesses(emptyNames);
for (const name of emptyNames) {
  fs.rmSync(`${cluster.directory}/data/${name}`, { recursive: true });
  cluster.commandLines.get(name).push("--force-recovery");
}
cluster.startProcesses(shards.flatMap((shard) => cluster.listReplicaNames(shard)));
await sleep(15_000);
await callAction(await cluster.connectClient("ada"), "send_items", bystander.self.id);
if (!IS_CONTROL) cluster.startProcesses(cluster.listReplicaNames(3));
await waitUntil("shard 1 has reconciled", () => cluster.listReplicaNames(1).some((name) => cluster.readLog(name).includes("forced recovery is complete")));
await sleep(3000);
console.log(cluster.listReplicaNames(1).flatMap((name) => cluster.readLog(name).match(/discarding .*/g) ?? []));
const nextClients = ["ada", "bob", "carol"].map((account) => cluster.startClient(account));
const resultCodes = await Promise.all(nextClients.map((client) => awaitResultCode(client.ready.then(() => client.actions.call("ping")), 20_000)));
expectEqual("the results of the logins", resultCodes, ["ok", "ok", "ok"]);
const itemCounts = await Promise.all(nextClients.map((client) => callAction(client, "count_items")));
expectEqual("the numbers of items", itemCounts, [0, 1, 0]);

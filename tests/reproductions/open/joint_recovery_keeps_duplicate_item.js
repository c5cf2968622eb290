// Two machines with a replica of each shard are lost, so both shards are recovered together. Shard 1 loses the sending of
// an unchanged single item. Shard 0 lists no items during its own reconciliation, so both players keep the item, and the
// sender can't log in. --control recovers only shard 1.
import fs from "node:fs";
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../harness/index.js";

const links = [];
const cluster = await Cluster.start({ shardCount: 2, tables: '[types.book]\nkind = "item"', async configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(0)) links.push(await cluster.addProxies(name, 1));
}, script: `
nimbara.on_message("parcel", function() end)
nimbara.define_action("send_items", function(player, recipient) nimbara.send_message(player, recipient, "parcel", {items = player.items}) end)` });
const [sender, recipient] = await cluster.connectClients("ada", "bob");
await teleportPlayer(sender, 1900, 50);
await callAction(sender, "mint", { type: "book", quantity: 1 });
const waitForAllVoters = () => Promise.all([0, 1].map((shard) => cluster.waitForVoters(shard, 3)));
await waitForAllVoters();
await sleep(1500);
const leaderName = await cluster.findLeaderName(1);
const survivorNames = [await cluster.findLeaderName(0), cluster.listReplicaNames(1).find((name) => name !== leaderName)];
await cluster.stopProcesses(survivorNames[1]);
await callAction(sender, "send_items", recipient.self.id);
await waitUntil("the item has arrived", () => recipient.privateState.inventory.length === 1);
await sleep(1500);
const names = (IS_CONTROL ? [1] : [0, 1]).flatMap((shard) => cluster.listReplicaNames(shard));
await cluster.stopProcesses(names.filter((name) => cluster.isRunning(name)));
for (const name of names.filter((name) => !survivorNames.includes(name))) {
  fs.rmSync(`${cluster.directory}/data/${name}`, { recursive: true });
  cluster.commandLines.get(name).push("--force-recovery");
}
for (const link of links) link.stallTraffic(); // Makes shard 1 finish its reconciliation first.
cluster.startProcesses(names.slice(0, -3));
await sleep(4000);
cluster.startProcesses(names.slice(-3));
await waitForAllVoters();
await sleep(10_000);
for (const link of links) link.resumeTraffic();
const nextClient = cluster.startClient("ada");
expectEqual("the result of the login", await awaitResultCode(nextClient.ready.then(() => nextClient.actions.call("ping")), 20_000), "ok");

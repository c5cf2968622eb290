// A forced recovery of shard 1 loses only a player's departure to shard 2. There the player gets an item, and is lent to shard 3. The loan
// returns while shard 2 is restarting, reaches the stale copy in shard 1, and is dropped with the item's only copy. In --control it returns
// after the reconciliation.
import assert from "node:assert";
import fs from "node:fs";

import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, tables: `[types.book]\nkind = "item"`, script: `
nimbara.define_action("credit", function(_, target) nimbara.mint_money(target, 1) end)
nimbara.define_action("pass_item", function(player, target) nimbara.transfer_item(player.items[1], player, target) end)
nimbara.define_action("count_items", function(player) return #player.items end)` });
const [lender, borrower, bystander] = await cluster.connectClients("ada", "carol", "dave");
const lenderId = lender.self.id;
const waitForReconciliation = () =>
  waitUntil("shard 1 has reconciled", () => cluster.listReplicaNames(1).some((name) => cluster.readLog(name).includes("forced recovery is complete")));

// Pauses the node of `borrower` while it has a loan of `lenderId`. `startProbe` starts an action that waits for that loan.
async function pauseDuringLoan(startProbe) {
  for (let attempt = 0; ; ++attempt) {
    assert(attempt < 100, "no pause of node-3 began during a loan");
    const results = Array.from({ length: 30 }, () => borrower.actions.call("credit", lenderId));
    await results[3];
    await sleep(attempt % 20);
    cluster.sendSignal("node-3", "SIGSTOP");
    await sleep(200);
    if ((await awaitResultCode(startProbe(), 2000)) === "no_result") return;
    cluster.sendSignal("node-3", "SIGCONT");
    await Promise.all(results);
  }
}

for (const client of [lender, bystander]) await teleportPlayer(client, 50, 1900);
await teleportPlayer(borrower, 1900, 1900);
await cluster.waitForVoters(1, 3);
await sleep(1500);
const leaderName = await cluster.findLeaderName(1);
const [survivorName, followerName] = cluster.listReplicaNames(1).filter((name) => name !== leaderName);
const emptyNames = [leaderName, followerName];
await cluster.stopProcesses(survivorName);
await teleportPlayer(lender, 1900, 50);
await sleep(1500);
await callAction(lender, "mint", { type: "book", quantity: 1 });
await pauseDuringLoan(() => lender.actions.call("ping"));
await cluster.stopProcesses(cluster.listReplicaNames(2));
await cluster.stopProcesses(emptyNames);
for (const name of emptyNames) {
  fs.rmSync(`${cluster.directory}/data/${name}`, { recursive: true });
  cluster.commandLines.get(name).push("--force-recovery");
}
cluster.startProcesses(cluster.listReplicaNames(1));
await sleep(10_000);
if (!IS_CONTROL) cluster.sendSignal("node-3", "SIGCONT");
await sleep(6000);
cluster.startProcesses(cluster.listReplicaNames(2));
await waitForReconciliation();
cluster.sendSignal("node-3", "SIGCONT");
await sleep(8000);
const nextClient = await cluster.connectClient("ada");
await waitUntil("the lender is unlocked", async () => (await nextClient.actions.call("ping")).isOk);
console.log([1, 2].flatMap((shard) => cluster.listReplicaNames(shard)).flatMap((name) => cluster.readLog(name).match(/discarding .*|.*loan.*/g) ?? []));
await cluster.fetchStatus();
const statuses = await cluster.fetchStatuses();
console.log(statuses.map((status) => JSON.stringify(Object.entries(status).filter(([key]) => /recover|message|outbox/.test(key)))));
const accountCount = statuses.flatMap((status) => status.recovery_accounts ?? []).length;
expectEqual("the number of the lender's items and of recovery accounts", (await callAction(nextClient, "count_items")) + accountCount, 1);

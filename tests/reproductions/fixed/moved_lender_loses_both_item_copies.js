// A player leaves shard 1, is lent by shard 0, and walks back during the loan. A forced recovery of shard 1 loses both crossings, and so has
// the player with its item. The reconciliation discards that item for the loan's copy, and shard 1 then drops the returned loan.
// --control omits the loan.
import assert from "node:assert";

import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 4, tables: '[types.book]\nkind = "item"\n[types.book.fields]\npage = { type = "integer" }', script: `
nimbara.define_action("credit", function(_, target) nimbara.mint_money(target, 1) end)
nimbara.define_action("set_page", function(player) player.items[1].fields.page = 2 end)
nimbara.define_action("count_items", function(player) return #player.items end)` });
const [lender, borrower] = await cluster.connectClients("ada", "carol");
const lenderId = lender.self.id;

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

await teleportPlayer(lender, 50, 1900);
await teleportPlayer(borrower, 1900, 1900);
await callAction(lender, "mint", { type: "book", quantity: 1 });
await forceRecovery(cluster, 1, false, async () => {
  await teleportPlayer(lender, 50, 500);
  await sleep(1000);
  await teleportPlayer(lender, 50, 990);
  await callAction(lender, "set_page");
  if (!IS_CONTROL) await pauseDuringLoan(() => lender.actions.call("ping"));
  lender.move({ x: 0, y: 8 });
  await waitUntil("the lender is in district 1", () => lender.self.y > 1045);
  lender.move({ x: 0, y: 0 });
});
cluster.sendSignal("node-3", "SIGCONT");
await sleep(10_000);
console.log(cluster.listReplicaNames(1).flatMap((name) => cluster.readLog(name).match(/discarding .*/g) ?? []));
console.log((await cluster.fetchStatuses()).map((status) => JSON.stringify(Object.entries(status).filter(([key]) => /recover|message|outbox/.test(key)))));
expectEqual("the lender's item count", await callAction(await cluster.connectClient("ada"), "count_items"), 1);

// After a failed leadership transfer with records in flight, the leader answers queries before it has applied the node's earlier records.
// An action that refuses a redeemed coupon then misses the record of the same player's previous action, and pays the coupon twice.
// --control has the same slow disk and paused follower, but no transfer.
import { Cluster, awaitResultCode, expectEqual, sleep } from "../../harness/index.js";
import { prepareSlowDisks, repeatFailedTransfers } from "../../harness/failed_transfer.js";

const cluster = await Cluster.start({ configureProcesses: (stoppedCluster) => prepareSlowDisks(stoppedCluster), tables: `
[types.coupon]
kind = "record"
fields.number = { type = "integer" }
indexes.by_number = { fields = ["number"] }`, script: `
nimbara.define_action("redeem", function(player, number)
  if nimbara.query_index("coupon", "by_number", {equal = {number = number}})[1] then nimbara.refuse("redeemed") end
  nimbara.create_object("coupon", {fields = {number = number}})
  nimbara.mint_money(player, 100)
end)` });
const clients = await cluster.connectClients("ada", "bob", "cyd", "dan", "eve", "fay");
const codePairs = [];
const countRepeatedPayments = () => codePairs.filter((codes) => codes.every((code) => code === "ok")).length;
let couponCount = 0;
let isRunning = true;
// Each coupon belongs to one player, who sends both actions without waiting for the first result.
const loops = clients.map(async (client, index) => {
  for (await sleep(50 * index); isRunning; await sleep(250)) {
    const number = ++couponCount;
    codePairs.push(await Promise.all([0, 1].map(() => awaitResultCode(client.actions.call("redeem", number), 20_000))));
  }
});
await repeatFailedTransfers(cluster, () => countRepeatedPayments() > 0);
isRunning = false;
await Promise.all(loops);
expectEqual("the number of coupons that were paid twice", countRepeatedPayments(), 0);

// on_timer passes the key "" for a timer without a key, and cancel_timer rejects it. --control gives the timer a key.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ script: `
nimbara.define_action("start_loan", function(player)
  nimbara.set_timer(player, "installment", 0.5, {interval = 0.5, key = ${IS_CONTROL ? '"car"' : "nil"}})
end)
nimbara.on_timer("installment", function(player, _, key)
  nimbara.burn_money(player, 100)
  nimbara.cancel_timer(player, "installment", key)
end)` });
const client = await cluster.connectClient("ada");
await callAction(client, "start_loan");
await pollCondition(() => client.privateState.balance < 500, 30_000);
await sleep(3000);
expectEqual("the balance after one installment", client.privateState.balance, 400);

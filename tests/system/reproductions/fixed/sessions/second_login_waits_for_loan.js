// A character is lent to a paused district. With a login handler, its first login during the loan succeeds, and the second
// waits for the loan's return. --control defines no login handler.
import assert from "node:assert";

import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
${IS_CONTROL ? "" : "nimbara.on_login(function() end)"}
nimbara.define_action("credit", function(_, target) nimbara.mint_money(target, 1) end)` });
const [lender, borrower] = await cluster.connectClients("lender", "borrower");
await teleportPlayer(borrower, 1900, 50);
for (let attempt = 0; ; ++attempt) {
  assert(attempt < 100, "no pause of the borrower's node began during a loan");
  const results = Array.from({ length: 30 }, () => borrower.actions.call("credit", lender.self.id));
  await results[3];
  await sleep(attempt % 20);
  cluster.sendSignal("node-1", "SIGSTOP");
  await sleep(200);
  if ((await awaitResultCode(lender.actions.call("ping"), 5000)) === "no_result") break;
  cluster.sendSignal("node-1", "SIGCONT");
  await Promise.all(results);
}
cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await cluster.connectClient("lender");
const secondLogin = cluster.startClient("lender").ready.then(() => ({ code: "ok" }));
expectEqual("the result of the second login", await awaitResultCode(secondLogin, IS_CONTROL ? 60_000 : 15_000), "ok");

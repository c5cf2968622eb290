// A loan returns through the shard that lent it. So a player who has since walked from district 1 to district 0
// stays locked while shard 1 is down. --control keeps shard 1 running.
import assert from "node:assert";

import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, nodeCount: 4,
  script: 'nimbara.define_action("credit", function(_, _, target) nimbara.mint_money(target, 1) end, {allows_remote_target = true})' });
const [lender, borrower] = await cluster.connectClients("lender", "borrower");
await teleportPlayer(lender, 300, 1040);
await teleportPlayer(borrower, 1900, 1900);
// A pause of the node, unlike one of its shard, keeps a loan only before its return.
for (let attempt = 0; ; ++attempt) {
  assert(attempt < 100, "no pause of the borrower's node began during a loan");
  const results = Array.from({ length: 30 }, () => borrower.actions.call("credit", null, lender.self.id));
  await results[3];
  await sleep(attempt % 20);
  cluster.sendSignal("node-3", "SIGSTOP");
  await sleep(200);
  if ((await awaitResultCode(lender.actions.call("ping"), 5000)) === "no_result") break;
  cluster.sendSignal("node-3", "SIGCONT");
  await Promise.all(results);
}
const walkTimer = setInterval(() => lender.move({ x: 0, y: -8 }), 100);
await waitUntil("the lender is in district 0", () => lender.location.y < 960);
clearInterval(walkTimer);
lender.move({ x: 0, y: 0 });
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(1));
cluster.sendSignal("node-3", "SIGCONT");
expectEqual("the result of the lender's next action", await awaitResultCode(lender.actions.call("ping"), 15_000), "ok");

// A player in a healthy district gets no result, not even RESULT_UNAVAILABLE, while the shard that has
// borrowed it is down. --control stops the shard after the last loan has returned.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep, teleportPlayer } from "../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2,
  script: 'nimbara.define_action("credit", function(_, _, target) nimbara.mint_money(target, 1) end, {allows_remote_target = true})' });
const [lender, borrower] = await cluster.connectClients("lender", "borrower");
await teleportPlayer(borrower, 1900, 50);
for (let attempt = 0; attempt < 30; ++attempt) {
  const results = Array.from({ length: 30 }, () => borrower.actions.call("credit", null, lender.self.id));
  await results[IS_CONTROL ? 29 : 3];
  await sleep(IS_CONTROL ? 500 : attempt % 20);
  cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
  await sleep(200);
  expectEqual("whether the lender's action lacks a result after 25 s", (await awaitResultCode(lender.actions.call("ping"), 25_000)) === "no_result", false);
  cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
  await Promise.all(results);
}

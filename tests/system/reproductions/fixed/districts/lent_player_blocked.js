// A player whose inventory a paused district has borrowed gets no result. With --login, it can't log in again.
// --control pauses that district after the last loan has returned.
// Variants: --login
import assert from "node:assert";

import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, hasOption, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.on_login(function(player) nimbara.mint_money(player, 1000000) end)
nimbara.define_action("credit", function(_, _, target) nimbara.mint_money(target, 1) end, {allows_remote_target = true})
nimbara.define_action("mint_bonus", function(player) nimbara.mint_money(player, 1000) end)
nimbara.define_action("read_balance", function(player) return player.balance end)` });
const [lender, borrower] = await cluster.connectClients("lender", "borrower");
await teleportPlayer(borrower, 1900, 50);
const replicaNames = cluster.listReplicaNames(1);
let expectedBalance = await callAction(lender, "read_balance");
for (let attempt = 0; !IS_CONTROL || attempt < 8; ++attempt) {
  assert(attempt < 100, "no pause of the borrower's shard began during a loan");
  const results = Array.from({ length: 30 }, () => borrower.actions.call("credit", null, lender.self.id));
  await results[IS_CONTROL ? 29 : 3];
  await sleep(IS_CONTROL ? 500 : attempt % 20);
  cluster.sendSignal(replicaNames, "SIGSTOP");
  await sleep(200);
  const code = await awaitResultCode(lender.actions.call("mint_bonus"), 22_000);
  const isLent = code !== "ok";
  if (isLent) expectEqual("the result of the lender's action within 22 s", code, IS_CONTROL ? "ok" : "unavailable");
  let client = lender;
  if (isLent && hasOption("--login")) {
    await cluster.stopProcesses("gateway-0");
    cluster.startProcesses("gateway-0");
    client = cluster.startClient("lender");
    expectEqual("the result of the login", await awaitResultCode(client.ready.then(() => ({ code: "ok" }))), "ok");
    expectedBalance += 1_000_000;
  }
  const firstBalance = callAction(client, "read_balance");
  cluster.sendSignal(replicaNames, "SIGCONT");
  expectEqual("whether on_login precedes the next action", (await firstBalance) >= expectedBalance, true);
  expectedBalance += (await Promise.all(results)).filter(({ isOk }) => isOk).length + (isLent ? 0 : 1000);
  expectEqual("the lender's balance", await callAction(client, "read_balance"), expectedBalance);
  if (isLent) break;
}

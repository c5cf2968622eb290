// A character is lent to a paused district. With a login handler, its first login during the loan succeeds, and the second
// waits for the loan's return. --control defines no login handler.

import { pauseNodeDuringLoan } from "../../harness/district_faults.js";
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
${IS_CONTROL ? "" : "nimbara.on_login(function() end)"}
nimbara.define_action("credit", function(_, target) nimbara.mint_money(target, 1) end)` });
const [lender, borrower] = await cluster.connectClients("lender", "borrower");
await teleportPlayer(borrower, 1900, 50);
await pauseNodeDuringLoan(cluster, lender, borrower, 5000);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await cluster.connectClient("lender");
const secondLogin = cluster.startClient("lender").ready.then(() => ({ code: "ok" }));
expectEqual("the result of the second login", await awaitResultCode(secondLogin, IS_CONTROL ? 60_000 : 15_000), "ok");

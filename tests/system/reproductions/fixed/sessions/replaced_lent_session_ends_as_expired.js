// While a session's gateway is down and its character is lent, the user logs in elsewhere. The loan returns, and the user logs out. The
// first session ends as "expired" instead of "replaced". In --control the loan returns before the login.
import { pauseNodeDuringLoan } from "../../harness/district_faults.js";
import { Cluster, IS_CONTROL, callAction, expectEqual, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2,
  script: 'nimbara.define_action("credit", function(_, target) nimbara.mint_money(target, 1) end)' });
const secondOptions = { gateways: [cluster.gateways[1]] };
const firstClient = await cluster.connectClient("ada", { gateways: [cluster.gateways[0]] });
const borrower = await cluster.connectClient("borrower", secondOptions);
await teleportPlayer(borrower, 1900, 50);
await pauseNodeDuringLoan(cluster, firstClient, borrower, 2000);
async function finishLoans(lender) {
  cluster.sendSignal("node-1", "SIGCONT");
  await callAction(borrower, "ping");
  await callAction(lender, "ping");
}
if (IS_CONTROL) await finishLoans(firstClient);
cluster.sendSignal("gateway-0", "SIGSTOP");
const secondClient = await cluster.connectClient("ada", secondOptions);
await finishLoans(secondClient);
await secondClient.logout();
await cluster.stopProcesses("gateway-0");
cluster.startProcesses("gateway-0");
expectEqual("the reason for the end of the first session", (await firstClient.ended).reason, "replaced");

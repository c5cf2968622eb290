// A user registers during a gap in the history of shard 0, and moves to district 1, which has no gap. The history never learns
// the account: `nimbara history` and `search` don't find it, and a return of its payment is offered to a bystander.
// --control leaves the user in district 0 until the console has started.
import { expectEqual, requireOk, runCommand } from "../../harness/index.js";
import { startWithRegistrationInGap } from "../../harness/gap_support.js";

const { cluster, ada, bob } = await startWithRegistrationInGap();
await requireOk(ada.actions.remotePay(bob.self.id, 100));
const payment = await cluster.waitForEntry("bob", ({ name }) => name === "transfer.deliver");
expectEqual("the answers about ada after the gap", {
  historyExitCode: (await runCommand("history", "ada", cluster.directory)).exitCode,
  foundAccounts: (await cluster.requireApi("search?text=ada")).objects.map(({ account }) => account).filter((account) => account === "ada"),
  payerKey: payment.source_root.key,
  statusOfTraceForBystander: (await cluster.callApi(`trace?account=carl&transfer=${payment.sequence}`)).status,
}, { historyExitCode: 0, foundAccounts: ["ada"], payerKey: "account:ada", statusOfTraceForBystander: 400 });

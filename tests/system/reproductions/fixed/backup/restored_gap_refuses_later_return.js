// After a restore of a backup without the history, each shard's gap ends at the time of the restore instead of the full
// file's. So a transfer that follows every gap can't be returned. --control backs up the history too.
import { awaitPresentBackup, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true,
  script: 'nimbara.define_action("pay", function(player, amount, target) nimbara.transfer_money(player, target, amount) end)' });
const backupDirectory = defineContinuousBackup(cluster, ...(IS_CONTROL ? [] : ["--no-history"]));

await startBackup(cluster);
await awaitPresentBackup(backupDirectory);
const [ada, bob] = await cluster.connectClients("ada", "bob");
await requireOk(ada.actions.call("pay", 100, bob.self));
await cluster.waitForHistory(ada);
await Promise.all([ada.logout(), bob.logout()]);
await restoreCluster(cluster, backupDirectory, "--at", await awaitPresentBackup(backupDirectory));
const { sequence } = await cluster.waitForEntry("ada", (entry) => entry.name === "transfer.cash");
const { body } = await waitUntil("the console is ready for the return", async () => {
  const response = await cluster.callApi("return", { account: "ada", transfer: sequence, reason: "fraud" });
  return response.status !== 503 && response;
});
expectEqual("the error of the return", body.error, undefined);

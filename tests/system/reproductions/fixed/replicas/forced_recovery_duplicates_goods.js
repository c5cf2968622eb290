// A forced recovery of shard 1 loses the sending of money and an item to shard 0. The shard served again, and both
// players had the goods. In --control the survivor has every entry.
// Variants: --from-replicas --paused-backup
import assert from "node:assert/strict";
import { awaitRestorableTime, startContinuousBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireCommand, runCommand, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const isFromReplicas = hasOption("--from-replicas");
const isBackupPaused = hasOption("--paused-backup");
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: '[types.book]\nkind = "item"', script: `
nimbara.define_action("get_self", function(player) return player end)
nimbara.define_action("count_items", function(player) return #player.items end)
nimbara.define_action("get_balance", function(player) return player.balance end)
nimbara.on_message("parcel", function() end)
nimbara.define_action("send_goods", function(player, recipient)
  nimbara.send_message(player, recipient, "parcel", {items = player.items, money = 10})
end)` });
const callAll = (clients, action) => Promise.all(clients.map((client) => callAction(client, action)));
await requireCommand("staff", "add", "sam", cluster.directory, "--role", "moderator");
let clients = await cluster.connectClients("ada", "bob");
const [sender, recipient] = clients;
await teleportPlayer(sender, 1900, 50);
await callAction(sender, "mint", { type: "book", quantity: 1 });
const initialBalance = await callAction(sender, "get_balance");
const backupDirectory = startContinuousBackup(cluster);
await awaitRestorableTime(backupDirectory);

await forceRecovery(cluster, 1, IS_CONTROL, async () => {
  if (isBackupPaused) cluster.sendSignal("backup", "SIGSTOP");
  await callAction(sender, "send_goods", await callAction(recipient, "get_self"));
  await waitUntil("the goods have arrived", async () => (await callAction(recipient, "count_items")) === 1);
  if (!isBackupPaused) await awaitRestorableTime(backupDirectory);
});

if (!IS_CONTROL) {
  if (isBackupPaused) {
    cluster.sendSignal("backup", "SIGCONT");
    await waitUntil("the backup waits for a lost record", () => cluster.readLog("backup").includes("has no record of shard 0"));
  }
  const status = await requireCommand("status", cluster.directory);
  const gap = "shard 1 lacks the sending of messages that shard 0 has imported (count: 1)";
  expectEqual("whether status names the gap and the restore", status.includes(gap) && status.includes("nimbara restore"), true);
  const refusal = await runCommand("restore", "--from-replicas", cluster.directory, `${cluster.directory}/unused`);
  assert.match(refusal.stderr, /stop the replica/);

  const output = await restoreInPlace(cluster, isFromReplicas ? undefined : backupDirectory);
  const preview = output.slice(0, output.indexOf("Restored the city"));
  for (const text of isFromReplicas ? [gap, "shard 1 drops its copy of object"] : ["may lack any change after"]) {
    expectEqual(`whether the restore first prints "${text}"`, preview.includes(text), true);
  }
  expectEqual("whether the staff member is restored", output.includes("nimbara staff reissue sam"), true);
  await cluster.waitForConsole();
  clients = await cluster.connectClients("ada", "bob");
  await cluster.waitForHistory(clients[0]);
}
const isUndone = isBackupPaused && !IS_CONTROL;
expectEqual("the item counts", String(await callAll(clients, "count_items")), isUndone ? "1,0" : "0,1");
const expectedChanges = isUndone ? [0, 0] : [-10, 10];
expectEqual("the balances", String(await callAll(clients, "get_balance")), String(expectedChanges.map((change) => initialBalance + change)));
await teleportPlayer(clients[1], 1900, 50);
expectEqual("the result of an action after a crossing", (await clients[1].actions.call("ping")).code, "ok");

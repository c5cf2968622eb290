// Ada visits district 1, gives Bob a painting there and leaves. A handler of district 0 then reads Bob's balance, which borrows him.
// A forced recovery of shard 1 loses all of this. `restore --from-replicas` neither keeps nor prints the painting, although the log
// of shard 0 has it twice. --control omits the reading handler, and the painting goes to a recovery account.
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.painting]\nkind = "item"', script: `
nimbara.define_action("get_self", function(player) return player end)
nimbara.define_action("read_balance", function(_, other) return other.balance end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 50);
const itemId = await callAction(ada, "mint", { type: "painting" });
await forceRecovery(cluster, 1, false, async () => {
  await teleportPlayer(ada, 1901, 50);
  await sleep(2000);
  await requireOk(ada.actions.give(bob.self.id, itemId));
  await waitUntil("the gift has arrived", () => bob.privateState.inventory.length === 1);
  await teleportPlayer(ada, 50, 50);
  await sleep(2000);
  if (!IS_CONTROL) await callAction(ada, "read_balance", await callAction(bob, "get_self"));
});
for (const client of [ada, bob]) client.abortSession();
console.log(await restoreInPlace(cluster));
await cluster.connectClients("ada", "bob");
await sleep(2000);
const file = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", file);
const paintingCount = Number(execFileSync("sqlite3", [file, "SELECT count(*) FROM objects WHERE type = 'painting'"]));
expectEqual(`the number of copies of painting ${itemId}`, paintingCount, 1);

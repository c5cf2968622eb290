// Bob crafts a painting in district 1 and sends it to Ada in district 0, which saves it. A handler of district 1 then takes it from
// the borrowed Ada. A forced recovery of shard 1 loses its records. `restore --from-replicas` neither keeps nor prints the painting.
// In --control Ada mints the painting herself, and it goes to a recovery account.
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.painting]\nkind = "item"', script: `
nimbara.define_action("get_self", function(player) return player end)
nimbara.define_action("take_painting", function(player, other) nimbara.transfer_item(nimbara.find_item(other, "painting"), other, player) end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 50);
let itemId;
await forceRecovery(cluster, 1, false, async () => {
  itemId = await callAction(IS_CONTROL ? ada : bob, "mint", { type: "painting" });
  if (!IS_CONTROL) await requireOk(bob.actions.remoteGive(ada.self.id, itemId));
  await waitUntil("Ada has the painting", () => ada.privateState.inventory.length === 1);
  await callAction(bob, "take_painting", await callAction(ada, "get_self"));
});
for (const client of [ada, bob]) client.abortSession();
const output = await restoreInPlace(cluster);
console.log(output);
await cluster.connectClients("ada", "bob");
await sleep(2000);
const file = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", file);
const paintingCount = Number(execFileSync("sqlite3", [file, "SELECT count(*) FROM objects WHERE type = 'painting'"]));
expectEqual(`whether painting ${itemId} exists or is printed`, paintingCount === 1 || output.includes(String(itemId)), true);

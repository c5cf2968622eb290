// Ada has 10 business cards with a personal field. In district 1 she burns 4, travels to district 0, and is erased. A forced recovery of
// shard 1 loses its part. `restore --from-replicas` gives a recovery account 4 cards with her erased text. --control burns none.
// Variants: --whole-stack
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireCommand, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true,
  tables: '[types.card]\nkind = "item"\nmax_stack_size = 100\nfields.address = { type = "text", is_personal = true }', script: `
nimbara.define_action("print_cards", function(player, address) nimbara.mint_item(player, "card", 10, {fields = {address = address}}) end)
nimbara.define_action("burn_cards", function(player) nimbara.burn_item(nimbara.find_item(player, "card"), player, ${hasOption("--whole-stack") ? 10 : 4}) end)` });
const ada = await cluster.connectClient("ada");
await callAction(ada, "print_cards", "12 Harbour Road");
await teleportPlayer(ada, 1900, 50);
async function exportAddresses(name) {
  const file = `${cluster.directory}/${name}.sqlite`;
  await requireCommand("export", cluster.directory, "-o", file);
  return String(execFileSync("sqlite3", [file, "SELECT address FROM fields_card"])).trim();
}
await forceRecovery(cluster, 1, false, async () => {
  if (!IS_CONTROL) await callAction(ada, "burn_cards");
  await teleportPlayer(ada, 50, 50);
  await cluster.waitUntilConsoleShowsShard("ada", 0);
  assert.ok([200, 202].includes((await cluster.callApi("erase", { account: "ada" })).status));
  await waitUntil("the staff log has `erased`", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
  assert.equal(await exportAddresses("erased"), "");
});
console.log(await restoreInPlace(cluster));
await cluster.waitForConsole();
let exportCount = 0;
await waitUntil("the city has all 10 cards", async () => {
  const name = `attempt${++exportCount}`;
  await exportAddresses(name);
  return Number(execFileSync("sqlite3", [`${cluster.directory}/${name}.sqlite`, "SELECT sum(quantity) FROM objects"])) === 10;
});
expectEqual("the cards' addresses in the repaired city", await exportAddresses("repaired"), "");

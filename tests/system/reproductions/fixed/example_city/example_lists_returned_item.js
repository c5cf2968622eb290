// In the example city, one guitar is listed at 50 and a stolen one at 90. After staff have returned the second, /listings shows both.
// With --erased, the second seller is erased instead.
// Variants: --erased
import { Cluster, callAction, expectEqual, hasOption, pollCondition, readExampleCity, requireCommand, requireOk, waitUntil } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, files: { ...readExampleCity(),
  "scripts/mint.lua": 'nimbara.define_action("mint", function(player) return nimbara.mint_item(player, "guitar") end)' } });
const [victim, thief, seller] = await cluster.connectClients("victim", "thief", "seller");
await callAction(seller, "mint");
await callAction(seller, "auction", { item: "guitar", price: 50 });
await requireOk(victim.actions.give(thief.self.id, await callAction(victim, "mint")));
await callAction(thief, "auction", { item: "guitar", price: 90 });
await cluster.waitForHistory(thief);

if (hasOption("--erased")) {
  await requireCommand("staff", "erase", "thief", cluster.directory);
} else {
  await confirmReturn(cluster, "victim", (await cluster.waitForEntry("victim", ({ action }) => action === "give")).sequence);
  await waitUntil("the victim has the guitar", () => victim.privateState.inventory.length === 1);
}

const listPrices = async () => (await callAction(victim, "listings", { item: "guitar" })).entries.map(({ price }) => price);
await pollCondition(async () => (await listPrices()).length === 1, 10_000); // The listing closes in a transaction of its own.
expectEqual("the listed prices", await listPrices(), [50]);

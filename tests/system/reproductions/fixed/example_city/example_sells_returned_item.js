// In the example city, a thief lists a stolen guitar, and staff return it. The empty listing stays on sale, and a buyer
// pays the thief for nothing.
import { Cluster, awaitResultCode, callAction, expectEqual, readExampleCity, requireOk, waitUntil } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, files: { ...readExampleCity(),
  "scripts/mint.lua": 'nimbara.define_action("mint", function(player) return nimbara.mint_item(player, "guitar") end)' } });
const [victim, thief, buyer] = await cluster.connectClients("victim", "thief", "buyer");
const guitar = await callAction(victim, "mint");
await requireOk(victim.actions.give(thief.self.id, guitar));
const listing = await callAction(thief, "auction", { item: "guitar", price: 90 });
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
await confirmReturn(cluster, "victim", theft.sequence);
await waitUntil("the victim has the guitar", () => victim.privateState.inventory.length === 1);

expectEqual("the result of buyout", await awaitResultCode(buyer.actions.call("buyout", { listing })), "refused");
expectEqual("the guitars on sale", (await callAction(buyer, "listings", { item: "guitar" })).entries, []);
expectEqual("the thief's listings", (await callAction(thief, "listings")).entries, []);

// A return takes an item that its owner got back inside a bag and then gave away. In --control it comes back without the bag.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.ring]\nkind = "item"\n[types.bag]\nkind = "item"', script: `
nimbara.define_action("pack", function(player)
  nimbara.transfer_item(nimbara.find_item(player, "ring"), player, nimbara.mint_item(player, "bag", 1), 1)
end)` });
const [owner, thief, buyer] = await cluster.connectClients("owner", "thief", "buyer");
async function giveItem(giver, receiver) {
  await requireOk(giver.actions.give(receiver.self, await waitUntil("the giver has the item", () => giver.privateState.inventory[0])));
}
await callAction(owner, "mint", { type: "ring" });
await giveItem(owner, thief);
const theft = await cluster.waitForEntry("owner", ({ action }) => action === "give");
if (!IS_CONTROL) await callAction(thief, "pack");
await giveItem(thief, owner);
await giveItem(owner, buyer);
await cluster.waitForHistory(owner);
expectEqual("the status of the return", (await cluster.callApi("return", { account: "owner", transfer: theft.sequence, reason: "theft" })).status, 409);
expectEqual("the traced counts", (await cluster.requireApi(`trace?account=owner&transfer=${theft.sequence}`)).sources.map(({ traced_count }) => traced_count), [0]);

// A bystander puts its pouch into a stolen bag, moves its ring from the pouch to the bag, and removes the pouch. The return takes
// the ring. --control moves the ring while the pouch is outside the bag.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: ["bag", "pouch", "ring"].map((type) => `[types.${type}]\nkind = "item"`).join("\n"), script: `
nimbara.define_action("mint_ring", function(_, pouch) return nimbara.mint_item(pouch, "ring") end)
nimbara.define_action("move_ring", function(player, is_nested)
  local bag, pouch = nimbara.find_item(player, "bag"), nimbara.find_item(player, "pouch")
  if is_nested then nimbara.transfer_item(pouch, player, bag) end
  nimbara.transfer_item(pouch.items[1], pouch, bag)
  if is_nested then nimbara.transfer_item(pouch, bag, player) end
end)` });
const [victim, thief, bystander] = await cluster.connectClients("victim", "thief", "bystander");
const ring = await callAction(bystander, "mint_ring", await callAction(bystander, "mint", { type: "pouch" }));
const bag = await callAction(victim, "mint", { type: "bag" });
await requireOk(victim.actions.give(thief.self, bag));
await requireOk(thief.actions.give(bystander.self, bag));
await callAction(bystander, "move_ring", !IS_CONTROL);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
expectEqual("the status of the return", (await confirmReturn(cluster, "victim", theft.sequence)).status, 200);
await cluster.waitForHistory(victim);
expectEqual("the ring's holder", (await cluster.requireApi(`object?object=id:${ring.id ?? ring}`)).holders.at(-1).account, "bystander");

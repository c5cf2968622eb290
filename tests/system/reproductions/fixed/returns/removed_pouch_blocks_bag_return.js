// A thief takes a pouch with 3 stolen units out of a stolen bag, and puts the units back. They count as added, so the return
// is refused. --control omits those moves.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: `${["bag", "pouch", "ring", "gold"].map((type) => `[types.${type}]\nkind = "item"\n`).join("")}max_stack_size = 100`, script: `
nimbara.define_action("fill", function(_, bag) nimbara.mint_item(bag, "pouch"); nimbara.mint_item(bag, "gold", 3); nimbara.mint_item(bag, "ring") end)
nimbara.define_action("unpack", function(player, bag)
  local pouch = nimbara.find_item(bag, "pouch")
  nimbara.transfer_item(nimbara.find_item(bag, "gold"), bag, pouch)
  nimbara.transfer_item(pouch, bag, player)
  nimbara.transfer_item(pouch.items[1], pouch, bag)
end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const bag = await callAction(victim, "mint", { type: "bag" });
await callAction(victim, "fill", bag);
await requireOk(victim.actions.give(thief.self, bag));
if (!IS_CONTROL) await callAction(thief, "unpack", bag);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const { status, body } = await confirmReturn(cluster, "victim", theft.sequence);
expectEqual(`the status of the return (${body.error})`, status, 200);
await cluster.waitForHistory(victim);
expectEqual("the victim's unit count", (await cluster.requireApi("object?object=victim")).contents.find(({ type }) => type === "gold")?.quantity, 3);
const listTypes = async (account) => (await cluster.requireApi(`object?object=${account}`)).contents.map(({ type }) => type).sort();
expectEqual("the items of the victim and of the thief", await Promise.all(["victim", "thief"].map(listTypes)),
  IS_CONTROL ? [["bag", "gold", "pouch", "ring"], []] : [["bag", "gold", "ring"], ["pouch"]]);

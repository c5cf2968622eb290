// A thief keeps the 10 units of a stolen bag, and gives the empty bag to a bystander, who stores 8 of its own, with other fields.
// The return takes those. With --cash the bag holds cash. --control steals an empty bag.
// Variants: --cash
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const hasCash = hasOption("--cash");
const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100\nfields.purity = { type = "text" }', script: `
nimbara.define_action("fill", function(player, values)
  local bag = nimbara.find_item(player, "bag")
  if ${hasCash} then nimbara.transfer_money(player, bag, values.count) return end
  nimbara.transfer_item(nimbara.mint_item(player, "gold", values.count, { fields = { purity = values.purity } }), player, bag)
end)
nimbara.define_action("unpack", function(player)
  local bag = nimbara.find_item(player, "bag")
  if ${hasCash} then nimbara.transfer_money(bag, player, 10) else nimbara.transfer_item(bag.items[1], bag, player) end
end)` });
const [victim, thief, bystander] = await cluster.connectClients("victim", "thief", "bystander");
const bag = await callAction(victim, "mint", { type: "bag" });
if (!IS_CONTROL) await callAction(victim, "fill", { count: 10, purity: "fake" });
await requireOk(victim.actions.give(thief.self, bag));
if (!IS_CONTROL) await callAction(thief, "unpack");
await requireOk(thief.actions.give(bystander.self, bag));
await callAction(bystander, "fill", { count: 8, purity: "pure" });
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
// Cash has no identity, so staff must see it in the preview, and exclude it.
const { sources: [source] } = await cluster.requireApi(`trace?account=victim&transfer=${theft.sequence}`);
expectEqual("the previewed goods", source.description, `1 x bag (${hasCash && !IS_CONTROL ? "with" : "without"} 8 ${hasCash ? "cash" : "x gold"}) from bystander`);
expectEqual("the result without a confirmation", (await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" })).body.result, "CONFIRMATION_REQUIRED");
const { status, body } = await confirmReturn(cluster, "victim", theft.sequence, { with_contents: !hasCash });
expectEqual(`the status of the return (${body.error ?? `${body.result}: ${body.detail}`})`, status, 200);
await cluster.waitForHistory(victim);
expectEqual("the victim's items and their cash", (await cluster.requireApi("object?object=victim")).contents.map((item) => [item.type, item.balance ?? 0]), [["bag", 0]]);
await callAction(bystander, "ping");
const { balance, inventory } = bystander.privateState;
expectEqual("the bystander's cash and unit count", [balance, inventory.reduce((sum, { quantity }) => sum + quantity, 0)], [500, hasCash ? 0 : 8]);

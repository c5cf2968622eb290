// Stacks whose undeclared values differ merge, so the edit that declares the field gives one stack's value to all units.
// With --reverse the merge deletes the value. --control omits the merge.
// Variants: --reverse
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, makeWorldFile } from "../../harness/index.js";

const makeTables = (extra) => `[types.card]\nkind = "item"\nmax_stack_size = 100\n${extra}`;
const script = `
nimbara.define_action("merge_cards", function(_, cards) if cards[1] ~= cards[2] then pcall(nimbara.merge_stacks, cards[1], cards[2]) end end)
nimbara.define_action("sum_credit", function(player)
  local credit = 0
  for _, card in ipairs(player.items) do credit = credit + card.quantity * card.fields.credit end
  return credit
end)`;
const cluster = await Cluster.start({ tables: makeTables(""), script });
const client = await cluster.connectClient("ada");
const cards = [await callAction(client, "mint", { type: "card" })];
await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables("version = 2")),
  "scripts/main.lua": `${script} nimbara.define_migration("card", 2, function(fields) fields.credit = 400 end)` });
cards.unshift(await callAction(client, "mint", { type: "card", quantity: 99 }));
if (!IS_CONTROL) await callAction(client, "merge_cards", hasOption("--reverse") ? cards.toReversed() : cards);
await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables('version = 2\nfields.credit.type = "integer"')) });
expectEqual("the credit of all units", await callAction(client, "sum_credit"), 400);

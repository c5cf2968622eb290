// Without a fault, stacks with equal fields don't merge after an edit has changed a field's type from integer to number,
// which needs no migration. --control declares the field as a number from the start.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile } from "../../harness/index.js";

const makeTables = (fieldType) => `[types.ore]\nkind = "item"\nmax_stack_size = 20
[types.ore.fields]\npurity = { type = "${fieldType}", visibility = "public" }`;
const cluster = await Cluster.start({
  tables: makeTables(IS_CONTROL ? "number" : "integer"),
  script: `
nimbara.define_action("mine_ore", function(player) return nimbara.mint_item(player, "ore", 1, {fields = {purity = 5}}) end)
nimbara.define_action("get_purity", function(_, item) return tostring(item.fields.purity) end)`,
});
const client = await cluster.connectClient("alice");
const oldStack = await callAction(client, "mine_ore");
await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables("number")) });
const newStack = await callAction(client, "mine_ore");
assert.deepEqual([await callAction(client, "get_purity", oldStack), await callAction(client, "get_purity", newStack)], ["5.0", "5.0"]);
expectEqual("the result of merge_stacks for two stacks with a purity of 5.0", (await client.actions.mergeStacks(newStack, oldStack)).code, "ok");

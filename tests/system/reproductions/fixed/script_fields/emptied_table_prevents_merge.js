// A stack whose table field was emptied again never merges with a stack that has the empty default, although their
// fields are equal. In --control the script assigns nil instead of removing the element.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual } from "../../harness/index.js";

const tables = '[types.ammo]\nkind = "item"\nmax_stack_size = 100\nfields.tags = { type = "table" }';
const script = `
nimbara.define_action("add_tag", function(_, item) table.insert(item.fields.tags, "evidence") end)
nimbara.define_action("remove_tag", function(_, item) ${IS_CONTROL ? "item.fields.tags = nil" : "table.remove(item.fields.tags)"} end)
nimbara.define_action("get_tags", function(_, item) return item.fields.tags end)`;

const cluster = await Cluster.start({ tables, script });
const ada = await cluster.connectClient("ada");
const first = await callAction(ada, "mint", { type: "ammo", quantity: 10 });
const second = await callAction(ada, "mint", { type: "ammo", quantity: 10 });
await callAction(ada, "add_tag", first);
await callAction(ada, "remove_tag", first);
expectEqual("the tags of the two stacks", [await callAction(ada, "get_tags", first), await callAction(ada, "get_tags", second)], [[], []]);
expectEqual("the result of merge_stacks", await awaitResultCode(ada.actions.mergeStacks(first, second)), "ok");

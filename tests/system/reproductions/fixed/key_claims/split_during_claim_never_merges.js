// Units that are split from a stack with a pending key claim never merge with other stacks. --control splits
// after the claim's outcome.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.ticket]\nkind = "item"\nmax_stack_size = 100\n[types.character]\nfields.has_outcome.type = "boolean"', script: `
nimbara.on_key_claim(function(item) item.holder.fields.has_outcome = true end)
nimbara.define_action("has_outcome", function(player) return player.fields.has_outcome end)
nimbara.define_action("claim_stack", function(player, is_split)
  local stack = nimbara.mint_item(player, "ticket", 10)
  nimbara.claim_key(stack, "series")
  return is_split and nimbara.split_stack(stack, 3) or stack
end)
nimbara.define_action("split_stack", function(_, stack) return nimbara.split_stack(stack, 3) end)
nimbara.define_action("merge_new_unit", function(_, stack)
  nimbara.merge_stacks(nimbara.split_stack(nimbara.find_by_key("series"), 1), stack)
end)` });
const client = await cluster.connectClient("ada");
let stack = await callAction(client, "claim_stack", !IS_CONTROL);
await waitUntil("the claim has its outcome", () => callAction(client, "has_outcome"));
if (IS_CONTROL) stack = await callAction(client, "split_stack", stack);
expectEqual("the result of merging two parts of one stack", await awaitResultCode(client.actions.call("merge_new_unit", stack)), "ok");

// Staff confirm the preview of a bag by `item`. While the command is pending, the holder puts a ring into the bag, and the
// return takes the ring too. With --removal, the holder empties the bag, which arrives without the confirmed gold.
// --control leaves the bag unchanged.
// Variants: --removal
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: ["bag", "gold", "ring"].map((type) => `[types.${type}]\nkind = "item"`).join("\n"), script: `
nimbara.define_action("add_item", function(player, type) nimbara.mint_item(player.items[1], type) end)
nimbara.define_action("empty_bag", function(player) nimbara.transfer_item(player.items[1].items[1], player.items[1], player) end)
local function list_types(holder, types)
  for _, item in ipairs(holder.items) do table.insert(types, item.type) list_types(item, types) end
  return types
end
nimbara.define_action("list_types", function(player) return list_types(player, {}) end)` });
const [victim, holder] = await cluster.connectClients("victim", "holder");
await teleportPlayer(holder, 1500, 500);
await waitUntil("the holder is in shard 1", async () => (await cluster.requireApi("object?object=holder")).shard === 1);
const item = `id:${(await callAction(holder, "mint", { type: "bag" }))}`;
await callAction(holder, "add_item", "gold");
await cluster.waitForHistory(holder);
const { as_of_sequence, sources: [{ description }] } = await cluster.requireApi(`trace?account=victim&item=${item}`);
expectEqual("the preview", description, "1 x bag (with 1 x gold) from holder");

// The console's character is in shard 0, so its command waits for that node.
await cluster.requireApi("announce", { text: "The console has a session." });
await cluster.stopProcesses("node-0");
const readOperation = async () => (await cluster.requireApi("log?command=return")).operations[0];
const response = cluster.callApi("return", { account: "victim", item, from: "holder", as_of_sequence, reason: "theft" });
await waitUntil("the return is saved", readOperation);
if (!IS_CONTROL) await (hasOption("--removal") ? callAction(holder, "empty_bag") : callAction(holder, "add_item", "ring"));
cluster.startProcesses("node-0");
await response;
await waitUntil("the return has a result", async () => (await readOperation()).result !== "PENDING");
expectEqual("the pair of the result and the victim's items", [(await readOperation()).result, await callAction(victim, "list_types")],
  hasOption("--removal") && !IS_CONTROL ? ["ITEM_NOT_HELD", []] : ["OK", ["bag", "gold"]]);

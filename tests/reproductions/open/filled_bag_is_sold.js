// `sell` pays only the bag's price for a bag with its contents, and with --consume they are deleted.
// In --control the bag is empty.
// Variants: --consume
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, hasOption } from "../harness/index.js";

const cluster = await Cluster.start({
  tables: '[types.bag]\nkind = "item"\nprice = 5\n[types.ring]\nkind = "item"\nprice = 1000\n[placements.shop]\ntype = "shop"\nposition_m = [52, 50]\nbalance = 100',
  script: 'nimbara.define_action("fill_bag", function(_, bag) nimbara.mint_item(bag, "ring") end)' });
const client = await cluster.connectClient("ada");
const bagId = await callAction(client, "mint", { type: "bag" });
if (!IS_CONTROL) await callAction(client, "fill_bag", bagId);
const bag = client.privateState.inventory.find(({ id }) => id === bagId);
const result = await (hasOption("--consume") ? client.actions.consume(bag) : client.actions.sell(await findObject(client, "shop"), bag));
expectEqual("whether the action succeeds", result.isOk, IS_CONTROL);

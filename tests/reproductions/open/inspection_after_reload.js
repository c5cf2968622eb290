// The TypeScript client's inspection lacks a field that an edit adds. --control inspects after the edit.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, makeWorldFile, waitUntil } from "../harness/index.js";

const makeTables = (fields) => `[types.gem]\nkind = "item"\n${fields}\n[placements.shop]\ntype = "shop"\nposition_m = [52, 50]\nitems = [{ type = "gem" }]`;
const cluster = await Cluster.start({ tables: makeTables("") });
const client = await cluster.connectClient("ada");
async function inspectShop() {
  client.inspect(await findObject(client, "shop"));
  await waitUntil("the shop's contents arrive", () => client.inspection?.contents[0]);
}
if (!IS_CONTROL) await inspectShop();
await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables('fields.weight = { type = "integer", visibility = "public", default = 7 }')) });
await callAction(client, "ping");
if (IS_CONTROL) await inspectShop();
expectEqual("the weight of the inspected item", client.inspection.contents[0].fields.weight, 7);

// A player who moves a bag of 56,000 items within the action rate delays the history, and so the outcome
// of every staff command. --control moves an empty bag.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, requireOk, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.bag]\nkind = "item"\n[types.stone]\nkind = "item"\n[placements.box]\ntype = "container"\nposition_m = [52, 50]', script: `
nimbara.define_action("make_bag", function(player, holder) return nimbara.mint_item(holder or player, "bag") end)
nimbara.define_action("fill_bag", function(_, bag) for _ = 1, 500 do nimbara.mint_item(bag, "stone") end end)` });
const [player] = await cluster.connectClients("player", "bystander");
const [fullBag, emptyBag] = [await callAction(player, "make_bag"), await callAction(player, "make_bag")];
for (let pouchIndex = 0; pouchIndex < 14; ++pouchIndex) {
  const pouch = await callAction(player, "make_bag", fullBag);
  for (let index = 0; index < 8; ++index) await callAction(player, "fill_bag", pouch);
}
await cluster.requireApi("revive", { account: "bystander" });
const container = await findObject(player, "container");
const bag = IS_CONTROL ? emptyBag : fullBag;
for (let round = 0; round < 150; ++round) {
  await Promise.all([requireOk(player.actions.store(container, bag)), requireOk(player.actions.take(container, bag)), sleep(200)]);
}
expectEqual("the status of a staff command", (await cluster.callApi("revive", { account: "bystander" })).status, 200);

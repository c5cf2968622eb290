// A ring that enters a bag between the plan of its return and the command goes to the victim. A proxy delays the
// node's traffic by 100 ms. --control omits the storing.
// Takes about 80 s.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.ring]\nkind = "item"', script: `
nimbara.define_action("store_ring", function(player, bag) nimbara.transfer_item(nimbara.find_item(player, "ring"), player, bag) end)`,
  async configureProcesses(city) { proxies = await city.addProxies("node-0", 0); } });
const [victim, thief] = await cluster.connectClients("victim", "thief");
// On a busy machine either request may arrive first.
for (let attempt = 0; attempt < (IS_CONTROL ? 1 : 20); ++attempt) {
  const bag = await callAction(victim, "mint", { type: "bag" });
  await requireOk(victim.actions.give(thief.self, bag));
  await callAction(thief, "mint", { type: "ring" });
  await cluster.waitForHistory(thief);
  const bagName = `id:${bag.id ?? bag}`;
  const theft = await cluster.waitForEntry(bagName, ({ action }) => action === "give");
  proxies.setDelay(100);
  const [, { status }] = await Promise.all([IS_CONTROL || thief.actions.call("store_ring", bag),
    cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" })]);
  if (status !== 200) continue;
  await cluster.waitForHistory(victim);
  expectEqual("the number of items in the returned bag", (await cluster.requireApi(`object?object=${bagName}`)).contents.length, 0);
}

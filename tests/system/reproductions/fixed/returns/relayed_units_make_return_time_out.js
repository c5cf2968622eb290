// A player has got 9,000 single units of the thief through a courier, and then the stolen unit. Its return exceeds the 20 s of
// a POST. --control omits the relayed units.
// Needs an idle machine.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, sleep } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const HOLDER_COUNT = 1;
const RELAY_COUNT = 9000;
const cluster = await Cluster.start({ hasConsole: true, tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100000', script: `
nimbara.define_action("relay_units", function(_, values)
  local route = values.route
  for _ = 1, values.count do
    for index = 2, #route do nimbara.transfer_item(nimbara.find_item(route[index - 1], "gold"), route[index - 1], route[index], 1) end
  end
end)` });
const [victim, thief, courier] = await cluster.connectClients("victim", "thief", "courier");
const holders = await cluster.connectClients(...Array.from({ length: HOLDER_COUNT }, (_, index) => `holder${index}`));
const relayUnits = (route, count) => callAction(route.at(-1), "relay_units", { route: route.map(({ self }) => self.id), count });
if (!IS_CONTROL) await callAction(thief, "mint", { type: "gold", quantity: HOLDER_COUNT * RELAY_COUNT });
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "gold", quantity: HOLDER_COUNT }), HOLDER_COUNT));
const theft = await cluster.waitForEntry("victim", ({ action, name }) => action === "give" && /units|move/.test(name));
await Promise.all(holders.map(async (holder) => {
  for (let count = 0; count < (IS_CONTROL ? 0 : RELAY_COUNT); count += 50) await relayUnits([thief, courier, holder], 50);
}));
for (const holder of holders) await relayUnits([thief, holder], 1);
await cluster.waitForHistory(victim);
const responses = await Promise.all([
  confirmReturn(cluster, "victim", theft.sequence),
  sleep(500).then(() => cluster.callApi("ban", { account: "courier", reason: "theft" })),
]);
expectEqual("the statuses of the return and of a concurrent ban", responses.map(({ status }) => status), [200, 200]);

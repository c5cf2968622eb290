// A player with 4,096 items can't give 5 units of a full stack for 2 equal units and cash, although they then fit that stack.
// In --control that player has 4,095 items.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.gem]\nkind = "item"\n[types.coin]\nkind = "item"\nmax_stack_size = 10',
  script: 'nimbara.define_action("mint_gems", function(player, count) for _ = 1, count do nimbara.mint_item(player, "gem") end end)' });
const [offerer, partner] = await cluster.connectClients("ada", "bob");
const offered = { item: await callAction(offerer, "mint", { type: "coin", quantity: 2 }), quantity: 2, cash: 3 };
const requested = { item: await callAction(partner, "mint", { type: "coin", quantity: 10 }), quantity: 5 };
for (let round = 0; round < 15; ++round) await callAction(partner, "mint_gems", 256);
await callAction(partner, "mint_gems", IS_CONTROL ? 254 : 255);
const { sequence } = await requireOk(offerer.actions.offerTrade(partner.self.id, offered, requested));
expectEqual("the result of accept_trade", (await partner.actions.acceptTrade({ offerer: offerer.self.id, sequence })).code, "ok");

// Two players who hold 4,096 items each can't trade one item for one. In --control only the accepting one is full.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.gem]\nkind = "item"',
  script: 'nimbara.define_action("mint_gems", function(player, count) for _ = 1, count do nimbara.mint_item(player, "gem") end end)' });
const [ada, bob] = await cluster.connectClients("ada", "bob");
for (let round = 0; round < 16; ++round) await callAction(ada, "mint_gems", IS_CONTROL ? 1 : 256);
for (let round = 0; round < 16; ++round) await callAction(bob, "mint_gems", 256);
const [offerer, partner] = [ada, bob];
const [offered, requested] = [offerer, partner].map((client) => ({ item: client.privateState.inventory[0].id }));
const { sequence } = await requireOk(offerer.actions.offerTrade(partner.self.id, offered, requested));
expectEqual("the result of accept_trade", (await partner.actions.acceptTrade({ offerer: offerer.self.id, sequence })).code, "ok");

// Other players' offers remove a sender's only offer, if it shows a filled bag. --control omits those offers.
import { Cluster, IS_CONTROL, RING_BAG_SCRIPT, callAction, expectEqual, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.bag]\nkind = "item"\n[types.ring]\nkind = "item"\nname = "Engraved silver ring"', script: RING_BAG_SCRIPT });
const [recipient, trader, ...others] = await cluster.connectClients(...Array.from({ length: 9 }, (_, index) => `player${index}`));
const { sequence } = await requireOk(trader.actions.offerTrade(recipient.self.id, { item: await callAction(trader, "create_bag", 30) }, { cash: 1 }));
for (const other of IS_CONTROL ? [] : others) await other.actions.offerTrade(recipient.self.id, { item: await callAction(other, "create_bag", 28) }, { cash: 1 });
expectEqual("the result of the acceptance", (await recipient.actions.acceptTrade({ offerer: trader.self.id, sequence })).code, "ok");

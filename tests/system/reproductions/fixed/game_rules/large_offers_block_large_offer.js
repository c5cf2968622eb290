// Three accounts with one large offer each make another sender's large offer fail. --control omits those offers.
import { Cluster, IS_CONTROL, RING_BAG_SCRIPT, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.bag]\nkind = "item"\n[types.ring]\nkind = "item"', script: RING_BAG_SCRIPT });
const [recipient, trader, ...others] = await cluster.connectClients("ada", "bob", "cat", "dan", "eve");
const offerBag = async (sender, ringCount) => sender.actions.offerTrade(recipient.self.id, { item: await callAction(sender, "create_bag", ringCount) }, { cash: 1 });
for (const other of IS_CONTROL ? [] : others) {
  for (let ringCount = 65; ringCount > 0 && !(await offerBag(other, ringCount)).isOk; ) --ringCount;
}
expectEqual("the result of an offer of a bag with 40 rings", (await offerBag(trader, 40)).code, "ok");

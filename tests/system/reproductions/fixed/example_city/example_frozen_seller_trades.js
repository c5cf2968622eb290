// In the example city, /accept takes the item of a seller whom staff have frozen since /offer. In --control the freeze is first.
import { Cluster, IS_CONTROL, callAction, expectEqual, readExampleCity, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, files: { ...readExampleCity(), "scripts/setup.lua": `
nimbara.define_action("prepare_sale", function(player, buyer) nimbara.teleport(player, buyer) nimbara.mint_item(player, "coffee") end)` } });
const [seller, buyer] = await cluster.connectClients("seller", "buyer");
await callAction(seller, "prepare_sale", buyer.self.id);
await sleep(500);
const initialCount = buyer.privateState.inventory.length;
if (!IS_CONTROL) await callAction(seller, "offer", { item: "coffee", price: 0 }, buyer.self.id);
await cluster.requireApi("freeze", { account: "seller", reason: "test" });
if (IS_CONTROL) await seller.actions.call("offer", { item: "coffee", price: 0 }, buyer.self.id);
await buyer.actions.call("accept", { offer: 1 });
expectEqual("the buyer's item count", buyer.privateState.inventory.length, initialCount);

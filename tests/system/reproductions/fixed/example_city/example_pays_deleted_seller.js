// In the example city, buyout pays a seller whom its user has deleted.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, awaitResultCode, callAction, expectEqual, readExampleCity } from "../../harness/index.js";

const cluster = await Cluster.start({ files: { ...readExampleCity(),
  "scripts/mint.lua": 'nimbara.define_action("mint", function(player) nimbara.mint_item(player, "guitar") end)' } });
const [seller, buyer] = await cluster.connectClients("seller", "buyer");
await callAction(seller, "mint");
const listing = await callAction(seller, "auction", { item: "guitar", price: 90 });
const options = { gateways: cluster.gateways, token: cluster.makeToken("seller") };
const sellerId = seller.self.id;
await seller.logout();
await createCharacter(options, "Second");
await deleteCharacter(options, sellerId);

expectEqual("the result of buyout", await awaitResultCode(buyer.actions.call("buyout", { listing })), "refused");
expectEqual("the buyer's balance and item count", [buyer.privateState.balance, buyer.privateState.inventory.length], [500, 0]);

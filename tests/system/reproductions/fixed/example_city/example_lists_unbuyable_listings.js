// In the example city, /listings offers the listings of a deleted character for good, although every buyout of them is refused and
// nobody can cancel them. Twenty cheap ones fill the first page. --control omits the deletion.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, readExampleCity } from "../../harness/index.js";

const cluster = await Cluster.start({ files: { ...readExampleCity(),
  "scripts/mint.lua": 'nimbara.define_action("mint", function(player) nimbara.mint_item(player, "guitar") end)' } });
const [seller, buyer] = await cluster.connectClients("seller", "buyer");
for (let index = 0; index < 20; ++index) {
  await callAction(seller, "mint");
  await callAction(seller, "auction", { item: "guitar", price: 1 });
}
const options = { gateways: cluster.gateways, token: cluster.makeToken("seller") };
const sellerId = seller.self.id;
await seller.logout();
await createCharacter(options, "Second");
if (!IS_CONTROL) await deleteCharacter(options, sellerId);

const listOffers = async () => Object.values((await callAction(buyer, "listings", { item: "guitar" })).entries);
for (const { listing } of await listOffers()) await awaitResultCode(buyer.actions.call("buyout", { listing }));
expectEqual("the count of offers that remain after a buyout of each", (await listOffers()).length, 0);

// In the example city, eight accounts with eight offers each block every other /offer to a player. --control has seven accounts.
import { Cluster, IS_CONTROL, callAction, expectEqual, readExampleCity, requireOk, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ files: { ...readExampleCity(), "scripts/setup.lua": `
nimbara.define_action("prepare_sale", function(player, buyer) nimbara.teleport(player, buyer) nimbara.mint_item(player, "coffee") end)` } });
const [buyer, ...sellers] = await cluster.connectClients(...Array.from({ length: IS_CONTROL ? 9 : 10 }, (_, index) => `player${index}`));
for (const seller of sellers) await callAction(seller, "prepare_sale", buyer.self.id);
await sleep(500);
const sendOffer = ({ actions }) => actions.call("offer", { item: "coffee", price: 1 }, buyer.self.id);
await Promise.all(sellers.slice(1).flatMap((seller) => Array.from({ length: 8 }, () => requireOk(sendOffer(seller)))));
expectEqual("the result of another player's offer", (await sendOffer(sellers[0])).code, "ok");

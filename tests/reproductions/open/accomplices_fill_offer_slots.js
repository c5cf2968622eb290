// Eight accounts with eight trade offers each block every other offer to a player. --control has seven accounts.
import { Cluster, IS_CONTROL, expectEqual, requireOk } from "../harness/index.js";

const cluster = await Cluster.start();
const [recipient, trader, ...accomplices] = await cluster.connectClients("recipient", "trader", ...Array.from({ length: IS_CONTROL ? 7 : 8 }, (_, index) => `accomplice${index}`));
const sendOffer = ({ actions }) => actions.offerTrade(recipient.self, {}, { cash: 1 });
await Promise.all(accomplices.flatMap((accomplice) => Array.from({ length: 8 }, () => requireOk(sendOffer(accomplice)))));
expectEqual("the result of another player's offer", (await sendOffer(trader)).code, "ok");

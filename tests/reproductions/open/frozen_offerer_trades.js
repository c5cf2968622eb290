// A trade offer from before a staff freeze can still be accepted. In --control the offer follows the freeze.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const [suspect, accomplice] = await cluster.connectClients("suspect", "accomplice");
const sendOffer = () => suspect.actions.offerTrade(accomplice.self, { cash: 500 }, {});
if (!IS_CONTROL) await requireOk(sendOffer());
await cluster.requireApi("freeze", { account: "suspect", reason: "test" });
if (IS_CONTROL) await sendOffer();
await callAction(accomplice, "ping");
await accomplice.actions.acceptTrade(accomplice.privateState.tradeOffers[0] ?? { offerer: suspect.self.id, sequence: 1 });
expectEqual("the accomplice's balance", accomplice.privateState.balance, 500);

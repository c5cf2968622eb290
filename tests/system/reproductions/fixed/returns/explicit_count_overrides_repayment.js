// An API client posts the `amount` of a trace's source, which was an upper bound in earlier releases. The thief repays between
// the trace and the request, and pays twice. --control omits `amount`.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, script: `
nimbara.define_action("rob", function(player, _, target) nimbara.transfer_money(target, player, 200) end)
nimbara.define_action("pay", function(player, _, target) nimbara.transfer_money(player, target, 200) end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
await callAction(thief, "rob", 0, victim.self);
const { sequence } = await cluster.waitForEntry("victim", ({ name }) => name === "transfer.cash");
const [{ amount }] = (await cluster.requireApi(`trace?account=victim&transfer=${sequence}`)).sources;
await callAction(thief, "pay", 0, victim.self);
await cluster.waitForHistory(victim);
await cluster.callApi("return", { account: "victim", transfer: sequence, reason: "theft", ...(IS_CONTROL ? {} : { amount }) });
await callAction(victim, "ping");
expectEqual("the victim's balance", victim.privateState.balance, 500);

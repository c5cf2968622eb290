// A forced recovery loses records that a session has seen, among them a gift to its character. The session must end as
// "expired". Unless it has acted in those records it continues, and its ticks, balance and inventory go back.
// --control keeps the leader's disk, so the recovery loses no record.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ script: 'nimbara.define_action("pay", function(_, player) nimbara.mint_money(player, 100) end)' });
const [payer, client] = await cluster.connectClients("payer", "ada");
const decreases = [];
let previous = { tick: 0, balance: 0 };
client.on("frame", () => {
  const current = { tick: client.self.tick, balance: client.privateState.balance };
  if (current.tick < previous.tick) decreases.push({ previous, current });
  previous = current;
});
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  await callAction(payer, "pay", client.self.id);
  await waitUntil("the payment arrives", () => client.privateState.balance === 600);
});
await sleep(5000);
console.log({ isLoggedIn: client.isLoggedIn });
expectEqual("the decreases of the own character's tick within the session", decreases, []);

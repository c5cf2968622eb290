// Money that a script sends to a deleted character stays there, although payments to one return to their senders.
// In --control the built-in action `remote_pay` sends it.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: "[players]\nmax_character_count = 2",
  script: `
nimbara.define_action("wire", function(player, receiver) nimbara.send_message(player, receiver, "wire", {money = 100}) end)
nimbara.define_action("get_balance", function(player) return player.balance end)`,
});
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
await createCharacter(options, "First");
const { id } = await createCharacter(options, "Second");
await deleteCharacter(options, id);

const bob = await cluster.connectClient("bob");
await requireOk(IS_CONTROL ? bob.actions.remotePay(id, 100) : bob.actions.call("wire", id));
await sleep(2000);
expectEqual("the sender's balance", await callAction(bob, "get_balance"), 500);

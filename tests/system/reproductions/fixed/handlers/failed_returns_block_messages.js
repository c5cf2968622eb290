// Over 256 returned messages whose on_message_return has an error block their object's other script messages.
// In --control that handler has no error.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ script: `
nimbara.on_message("offer", function() nimbara.refuse() end)
nimbara.on_message_return("offer", function() ${IS_CONTROL ? "" : 'error("a mistake")'} end)
nimbara.on_message("gift", function() end)
nimbara.define_action("send_offers", function(player, recipient)
  for _ = 1, 100 do nimbara.send_message(player, recipient, "offer", {arguments = ("x"):rep(200)}) end
end)
nimbara.define_action("send_gift", function(player, recipient) nimbara.send_message(player, recipient, "gift", {money = 1}) end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
for (let count = 0; count < 4; ++count) await callAction(ada, "send_offers", bob.self.id);
await sleep(5000); // The offers return.
await callAction(bob, "send_gift", ada.self.id);
expectEqual("whether the gift arrives within 10 s", await pollCondition(() => ada.privateState.balance === 501, 10_000), true);

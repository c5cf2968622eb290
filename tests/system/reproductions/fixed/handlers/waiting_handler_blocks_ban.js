// 300 script messages behind a handler that waits for a stopped district blocked a later payment or ban
// of a player in a healthy one. --control has 200, fewer than the window of 256 per target.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireOk, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("send_mail", function(player, mail) nimbara.send_message(player, mail.target, "mail", {arguments = mail.subject}) end)
nimbara.on_message("mail", function(_, message) if message.arguments then local _ = message.arguments.name end end)` });
const [ada, bob, distant] = await cluster.connectClients("ada", "bob", "distant");
await teleportPlayer(distant, 1900, 1900);
await cluster.stopProcesses(cluster.listReplicaNames(1));
await callAction(bob, "send_mail", { target: ada.self.id, subject: distant.self.id });
await Promise.all(Array.from({ length: IS_CONTROL ? 199 : 299 }, () => callAction(bob, "send_mail", { target: ada.self.id })));
await requireOk(bob.actions.remotePay(ada.self.id, 100));
expectEqual("whether the payment arrives within 5 s", await pollCondition(() => ada.privateState.balance === 600, 5000), true);

// A player has once joined a channel while another district was paused. At each later login, long after the outage, that district's
// chat raises the gap flag, even in a channel that the player has never joined. --control omits the pause.
import { Cluster, IS_CONTROL, callAction, expectEqual, recordChat, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: "[channels.trade]\nis_open = true\n[channels.police]", script: `
nimbara.define_action("start_radio", function(player) nimbara.set_timer(player, "radio", 0.05) end)
nimbara.on_timer("radio", function(player)
  nimbara.emit_event("chat", { text = "report" }, { channel = "police" })
  nimbara.set_timer(player, "radio", 0.01)
end)` });
const [player, officer] = await cluster.connectClients("player", "officer");
await teleportPlayer(officer, 1800, 1800);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await requireOk(player.actions.joinChannel("trade"));
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
await player.logout();
await callAction(officer, "start_radio");
// The log keeps the change for 15 s. The restart replaces a wait for the gateway's 120 s.
await sleep(17_000);
await cluster.stopProcesses("gateway-0", "SIGTERM");
cluster.startProcesses("gateway-0");
await callAction(officer, "ping");
await sleep(3000);
let gapCount = 0;
for (let index = 0; index < 10; ++index) {
  const client = cluster.startClient("player");
  const chat = recordChat(client);
  await client.ready;
  await sleep(700);
  gapCount += Number(chat.hasEventGap);
  await client.logout();
}
expectEqual("the number of 10 logins with the gap flag", gapCount, 0);

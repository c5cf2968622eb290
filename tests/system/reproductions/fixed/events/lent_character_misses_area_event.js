// A handler teleports a player of another district and then emits an event near it. That player gets neither it nor the gap flag.
// --control puts both players in one district.
import { Cluster, IS_CONTROL, callAction, expectEqual, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("summon", function(player, guest)
  nimbara.teleport(guest, player)
  nimbara.emit_event("chat", { text = "welcome" }, { near = guest })
end)` });
const [host, guest] = await cluster.connectClients("ada", "bob");
await teleportPlayer(host, IS_CONTROL ? 800 : 1800, 1800);
await sleep(1000);
const chat = recordChat(guest);
await callAction(host, "summon", guest.self.id);
await waitUntil("the host sees the guest", () => host.objects.has(guest.self.id));
await requireOk(host.actions.chat("marker"));
await waitUntil("the marker arrives", () => chat.texts.includes("marker"));
expectEqual("the guest's events", chat, { texts: ["welcome", "marker"], hasEventGap: false });

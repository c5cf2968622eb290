// A service spectates a player, who then logs out. Each chat near the service's own character now holds back the service's private
// events by 2 s, and ends in an event gap. No fault. With --control the player stays online.
import { Cluster, IS_CONTROL, callAction, expectEqual, recordChat, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ script: 'nimbara.define_action("notify", function(player) nimbara.emit_event("notice", 1, {character = player}) end)' });
const [target, bystander] = await cluster.connectClients("target", "bystander");
await teleportPlayer(target, 900, 900);
const spectator = await cluster.connectClient("tool", { claims: { service: true } });
const record = recordChat(spectator);
const command = { staffName: "sam", reason: "A report", type: { case: "spectate", value: {} } };
await requireOk(spectator.sendAction({ target: target.self.id, type: { case: "staff", value: command } }));
await sleep(1000);
if (!IS_CONTROL) await target.logout();
await sleep(5000);
const delays = [];
for (let round = 0; round < 16; ++round) {
  await requireOk(bystander.actions.chat("at the spawn point"));
  const startTime = performance.now();
  await Promise.all([new Promise((resolve) => spectator.onEvent("notice", resolve)), callAction(spectator, "notify")]);
  delays.push(Math.round(performance.now() - startTime));
  await sleep(1000);
}
console.log(delays, record, spectator.isViewIncomplete);
expectEqual("the spectator's state", { hasEventGap: record.hasEventGap, isDelayed: Math.max(...delays) > 1500 }, { hasEventGap: false, isDelayed: false });

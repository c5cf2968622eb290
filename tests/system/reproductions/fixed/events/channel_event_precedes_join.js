// A host with the log leader and the player's gateway pauses. Meanwhile one timer emits an event to a channel, and a timer
// 0.1 s later adds a player to it. The player receives that event from before its join, instead of nothing or the gap flag.
// --control pauses only the gateway.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2, script: `
nimbara.define_action("apply", function(player)
  nimbara.set_channel_membership(player, "police", false)
  nimbara.set_timer(player, "discuss", 0.1)
end)
nimbara.on_timer("discuss", function(player)
  nimbara.emit_event("verdict", "for members only", {channel = "police"})
  nimbara.set_timer(player, "admit", 0.1)
end)
nimbara.on_timer("admit", function(player) nimbara.set_channel_membership(player, "police", true) end)` });
const client = await cluster.connectClient("applicant");
const verdicts = [];
client.onEvent("verdict", (text) => verdicts.push(text));
for (let round = 0; round < 6 && verdicts.length === 0; ++round) {
  await cluster.waitForVoters(0, 3);
  const leaderName = await cluster.findLeaderName();
  await callAction(client, "apply");
  const pausedNames = [cluster.getGatewayName(client.activeGateway), ...(IS_CONTROL ? [] : [leaderName])];
  cluster.sendSignal(pausedNames, "SIGSTOP");
  await waitUntil("the player is a member", () => client.privateState.channels.includes("police"));
  cluster.sendSignal(pausedNames, "SIGCONT");
  await sleep(1500);
}
expectEqual("the events from before the join", verdicts, []);

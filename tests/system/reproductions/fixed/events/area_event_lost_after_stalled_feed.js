// The link from a player's shard to its gateway stalls for 0.8 s. Meanwhile the character teleports within its district
// and then twice into another one, with an area event at its first and at its last position. The player gets neither
// the last event nor the gap flag. --control omits the stall.
// Variants: --pause
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("start_trip", function(player)
  nimbara.set_timer(player, "travel", 0.1, {key = "first", arguments = {x = 1700, y = 1100}})
  nimbara.set_timer(player, "emit", 0.2, {key = "first_bell"})
  nimbara.set_timer(player, "travel", 0.45, {key = "second", arguments = {x = 300, y = 1000}})
  nimbara.set_timer(player, "travel", 0.6, {key = "third", arguments = {x = 300, y = 1100}})
  nimbara.set_timer(player, "emit", 0.7, {key = "last_bell"})
end)
nimbara.on_timer("travel", function(player, position) nimbara.teleport(player, position) end)
nimbara.on_timer("emit", function(player, _, name) nimbara.emit_event(name, {}, {near = player}) end)`,
configureProcesses: async (city) => (proxies = await city.addProxies("gateway-0", 1)) });
const client = await cluster.connectClient("ada");
let hasEventOrGap;
client.onEvent("last_bell", () => (hasEventOrGap = true));
client.on("eventGap", () => (hasEventOrGap = true));

// A busy machine can delay the timers, so the trip is repeated.
for (let round = 0; round < 4; ++round) {
  await teleportPlayer(client, 1700, 1000);
  await sleep(3000);
  hasEventOrGap = false;
  await callAction(client, "start_trip");
  if (!IS_CONTROL) hasOption("--pause") ? cluster.sendSignal("gateway-0", "SIGSTOP") : proxies.stallTraffic();
  await sleep(850);
  cluster.sendSignal("gateway-0", "SIGCONT");
  proxies.resumeTraffic();
  expectEqual(`whether the player gets the last event or the gap flag in round ${round}`, await pollCondition(() => hasEventOrGap, 20_000), true);
}

// After the wall clocks stepped back by less than half of its interval, a repeating "wall" timer ran that much too early at
// every later repetition. A timer for midnight then read the previous date. --control omits the step.
import { Cluster, IS_CONTROL, callAction, expectAtMost, waitUntil } from "../../harness/index.js";
import { preloadClockLibrary, setClockOffset } from "../../harness/wall_clock.js";

const INTERVAL_S = 3;
const cluster = await Cluster.start({ configureProcesses: preloadClockLibrary, script: `
nimbara.define_action("start_timer", function(player)
  local start_time = nimbara.get_time()
  nimbara.set_timer(player, "report_time", 0, {interval = ${INTERVAL_S}, clock = "wall"})
  return start_time
end)
nimbara.on_timer("report_time", function(player) nimbara.emit_event("time", nimbara.get_time(), {character = player}) end)` });
const client = await cluster.connectClient("ada");
const runTimes = [];
client.onEvent("time", (time) => runTimes.push(time));
const startTime = await callAction(client, "start_timer");
await waitUntil("the timer has run", () => runTimes.length > 0);
if (!IS_CONTROL) setClockOffset(cluster, -1000);
await waitUntil("the timer has run 4 times", () => runTimes.length >= 4);
expectAtMost("the seconds by which the fourth run precedes its due time", startTime + 3 * INTERVAL_S - runTimes[3], 0);

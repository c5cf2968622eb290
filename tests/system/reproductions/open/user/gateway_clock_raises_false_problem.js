// A gateway's wall clock is 2 min ahead of the console's. It admits players, but the console says that it refuses
// connections. --control omits the offset.
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";
import { preloadClockLibrary, setClockOffset } from "../../harness/wall_clock.js";
import { requireClockLibrary } from "../../harness/clock_library.js";

requireClockLibrary();
const cluster = await Cluster.start({
  hasConsole: true,
  configureProcesses(city) {
    preloadClockLibrary(city);
    for (const name of city.commandLines.keys()) if (name !== "gateway-0") city.environments.delete(name);
    setClockOffset(city, IS_CONTROL ? 0 : 120_000);
  },
});
await cluster.connectClient("ada");
await sleep(5000);
expectEqual("the console's problems", (await cluster.requireApi("status")).problems, []);

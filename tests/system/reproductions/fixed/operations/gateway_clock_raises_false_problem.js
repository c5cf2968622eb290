// A gateway's wall clock is 2 min ahead of the console's. It admits players, but the console says that it refuses
// connections. --control omits the offset.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, sleep } from "../../harness/index.js";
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
if (!IS_CONTROL) {
  setClockOffset(cluster, 7_200_000);
  const hasClockProblem = async () => (await cluster.requireApi("status")).problems.some((problem) => problem.includes("its clock is over 60 min ahead"));
  await pollCondition(hasClockProblem, 10_000);
  expectEqual("whether a problem names an offset of 2 h, at which the console can't log in", await hasClockProblem(), true);
}

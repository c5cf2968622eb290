// A step on a level has no time limit, and tests every triangle near a body dozens of times. When 40 players walk against a
// solid statue of 980,000 triangles, within the documented limit, each step takes seconds: the clock falls far below 10%, the
// log takes the area from one node after another as hung, and a bystander's actions wait over 5 s. --control gives the statue
// 3,200 triangles. With --report, 10 players report a position behind the statue instead.
// Needs an idle machine.
// Variants: --report
import { IS_CONTROL, awaitResultCode, expectEqual, hasOption, sleep, teleportPlayer } from "../../harness/index.js";
import { makeStatueLevel, startLevelCity } from "../../harness/levels.js";

const isReport = hasOption("--report");
const cluster = await startLevelCity({ triangles: makeStatueLevel(IS_CONTROL ? 40 : 700), sideM: 1000, spawn: [48.5, 50] }, { nodeCount: 2 });
const [bystander, ...walkers] = await cluster.connectClients(...Array.from({ length: isReport ? 11 : 41 }, (_, index) => `player${index}`));
await teleportPlayer(bystander, 80, 50);
bystander.move({ x: 0, y: 2 });
for (const walker of walkers) {
  setInterval(() => isReport ? walker.reportPose({ x: walker.location.x < 49 ? 49.1 : 51, y: 50 })
    : walker.move({ x: 8 * Math.sign(50 - walker.location.x), y: 50 - walker.location.y }), 100);
}
await sleep(2000);
const [startY, startTime] = [bystander.location.y, performance.now()];
let maxWaitMs = 0;
while (performance.now() < startTime + 15_000) {
  const sendTime = performance.now();
  await awaitResultCode(bystander.actions.call("ping"), 15_000);
  maxWaitMs = Math.max(maxWaitMs, performance.now() - sendTime);
  await sleep(200);
}
const clockRate = (bystander.location.y - startY) / 2 / ((performance.now() - startTime) / 1000);
const timeouts = cluster.listReplicaNames(0).map((name) => cluster.readLog(name)).join().match(/warning. session \d+ timed out.*/g) ?? [];
console.log({ clockRate, timeouts, maxWaitMs });
expectEqual("the broken limits", { isClockBelowFloor: clockRate < 0.09, hasLostAuthority: timeouts.length > 0, isInputOver5S: maxWaitMs > 5000 },
  { isClockBelowFloor: false, hasLostAuthority: false, isInputOver5S: false });

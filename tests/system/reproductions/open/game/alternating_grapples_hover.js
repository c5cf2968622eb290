// Two players at the same position who grapple each other in turn hover without limit. `grapple` keeps a body's fall only if it
// has to pull the target; a carried body otherwise ends with a vertical speed of 0, which gives its next report 0.5 s in the air.
// They leave a roof at z = 20, and report that height for 6 s. --control omits the grapples.
// Needs an idle machine.
import { IS_CONTROL, expectAtMost, sleep } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(5, 5, 0, 11, 15, 20)], spawn: [10, 10, 20] });
let [carrier, captive] = await cluster.connectClients("ada", "bob");
if (!IS_CONTROL) await carrier.actions.grapple(captive.self);
// Both report the same position, so that no step lacks a report of the member that steers.
let x = 10;
setInterval(() => {
  for (const client of [carrier, captive]) client.reportPose({ x, y: 10, z: 20 });
}, 18);
for (const endTime = performance.now() + 6000; performance.now() < endTime; [carrier, captive] = [captive, carrier]) {
  x += 1;
  await sleep(80);
  if (IS_CONTROL) continue;
  await carrier.actions.release();
  await captive.actions.grapple(carrier.self);
}
expectAtMost(`the height after 6 s, ${(carrier.location.x - 11).toFixed(1)} m from the roof's edge`, carrier.location.z, 10);

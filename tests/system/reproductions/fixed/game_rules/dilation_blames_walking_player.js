// An honest client reports poses at 7.6 m/s of game time, which it scales by clockRate. Its partition then slows to 20%. clockRate needs
// seconds to follow, and no interval exceeds its predecessor by 250 ms, so on_movement_violation runs with too_fast.
// --control slows the partition to its floor, whose first interval is excused.
import { setScriptCost } from "../../harness/dilation.js";
import { IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ sideM: 1000, triangles: makePlane(0, 0, 1000, 1000, 0),
  script: 'nimbara.on_movement_violation(function(player, violation) nimbara.emit_event("blamed", violation.reason, {character = player}) end)' });
const operator = await cluster.connectClient("operator", { claims: { privileged: true } });
const client = await cluster.connectClient("ada");
let reasons = [];
let x = client.location.x;
let reportTime = performance.now();
client.on("correction", (location) => (x = location.x));
client.onEvent("blamed", (reason) => reasons.push(reason));
setInterval(() => {
  const now = performance.now();
  x += (7.6 * client.clockRate * Math.min(now - reportTime, 50)) / 1000;
  reportTime = now;
  client.reportPose({ x, y: 10 });
}, 25);

await sleep(3000);
reasons = [];
await setScriptCost(operator, operator.self.id, IS_CONTROL ? 1000 : 230);
await waitUntil("the client knows of the dilation", () => client.clockRate < 0.26);
await sleep(3000);
expectEqual("the violations of an honest player", reasons, []);

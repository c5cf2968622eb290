// A vehicle's launch speed is the rise of its last step on the ground. If only one report lies on a ramp, that step began before
// the ramp, so the speed is too low, and the exact ballistic flight is refused as too_high. The car drives at 40 m/s over a ramp
// of 3 m with a gradient of 30%. --control makes the ramp 6 m long, with the same gradient.
import { IS_CONTROL, callAction, expectEqual, requireOk, sleep } from "../../harness/index.js";
import { makePlane, makeRamp, startLevelCity } from "../../harness/levels.js";

const [SPEED, GRADIENT, RAMP_X, STEP_S] = [40, 0.3, 50, 0.05];
const length = IS_CONTROL ? 6 : 3;
const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...makeRamp(RAMP_X, 0, RAMP_X + length, 20, 0, GRADIENT * length)],
  spawn: [29, 10], tables: '[placements.car]\ntype = "vehicle"\nunique_key = "car"\nposition_m = [31.4, 10]' });
const client = await cluster.connectClient("ada");
await requireOk(client.actions.mount(await callAction(client, "find", "car")));
await sleep(500);

function getHeight(x) {
  const flightS = Math.max(0, x - RAMP_X - length) / SPEED;
  return Math.max(0, GRADIENT * (x - RAMP_X) - 9.81 / 2 * flightS ** 2);
}
const reasons = [];
client.onEvent("movement_violation", ({ reason }) => reasons.push(reason));
// One report after each step's frame, so that no report is late.
for (let x = 31.4 + SPEED * STEP_S; x < 170 && reasons.length === 0; x += SPEED * STEP_S) {
  const sequence = client.reportPose({ x, y: 10, z: getHeight(x) });
  while (client.self.lastMoveSequence < sequence) await new Promise((resolve) => { const remove = client.on("frame", () => resolve(remove())); });
}
expectEqual("the violations of an exact ballistic jump", reasons, []);

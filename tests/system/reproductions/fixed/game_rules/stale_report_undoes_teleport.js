// On a level, a pose report that was sent before the client could know of a teleport is adopted if it is within the speed
// allowance, which is 18 m for a vehicle. The confirmed teleport is undone, and the client gets no correction. With --mount the
// walker's last report moves the parked car that it has just mounted. --control sends no report until the action's result.
// Variants: --mount
import { IS_CONTROL, callAction, expectEqual, hasOption, requireOk, sleep } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const isMount = hasOption("--mount");
const cluster = await startLevelCity({ triangles: makePlane(0, 0, 200, 200, 0), tables: '[placements.car]\ntype = "vehicle"\nunique_key = "car"\nposition_m = [18, 10]' });
const client = await cluster.connectClient("ada");
const car = await callAction(client, "find", "car");
if (!isMount) await requireOk(client.actions.mount(car));

// An honest game whose body stands still: it reports in every frame, and obeys each correction.
let body = { ...client.location };
let isPaused = false;
client.on("correction", () => (body = { ...client.location }));
setInterval(() => isPaused || client.reportPose(body), 20);

let undoneCount = 0;
for (let round = 0; round < 10; ++round) {
  await sleep(313);
  const expectedX = isMount ? (await callAction(client, "locate", "car")).x : body.x + 15;
  isPaused = IS_CONTROL;
  await requireOk(isMount ? client.actions.mount(car) : client.actions.call("travel", { x: expectedX, y: 10 }));
  await sleep(300);
  isPaused = false;
  await sleep(300);
  if (Math.abs((await callAction(client, "locate", "car")).x - expectedX) > 0.1) ++undoneCount;
  if (!isMount) continue;
  await requireOk(client.actions.dismount());
  await callAction(client, "travel", { x: client.location.x + 8, y: 10 });
  await sleep(200);
}
expectEqual(`the number of 10 ${isMount ? "mounts that moved the parked car by 8 m" : "confirmed teleports of 15 m that were undone"}`, undoneCount, 0);

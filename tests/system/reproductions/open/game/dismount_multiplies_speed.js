// On a level, one step may adopt 0.3 s of travel, and a dismount takes that step's displacement for the vehicle's speed. The rider
// of a bicycle with max_speed_mps = 10 then runs at 58 m/s for 2 s. --control reports the same distance in steps of 0.48 m.
import { IS_CONTROL, callAction, expectAtMost, requireOk, sleep } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ sideM: 1000, triangles: makePlane(0, 0, 1000, 1000, 0),
  tables: '[types.bicycle]\nkind = "vehicle"\nmax_speed_mps = 10\n[placements.bicycle]\ntype = "bicycle"\nunique_key = "bicycle"\nposition_m = [12, 10]' });
const client = await cluster.connectClient("ada");
const bicycle = await callAction(client, "find", "bicycle");
const waitForFrame = () => new Promise((resolve) => client.on("frame", resolve));
let maxDistance = 0;
for (let round = 0; round < 5 && maxDistance < 30; ++round) {
  await callAction(client, "travel", await callAction(client, "locate", "bicycle"));
  await requireOk(client.actions.mount(bicycle));
  await sleep(500);
  const partCount = IS_CONTROL ? 6 : 1;
  for (let index = 0; index < partCount; ++index) {
    const x = client.location.x + 2.9 / partCount;
    client.reportPose({ x, y: 10 });
    while (client.location.x < x - 0.01) await waitForFrame();
  }
  const startX = client.location.x;
  await requireOk(client.actions.dismount());
  await sleep(2500);
  maxDistance = Math.max(maxDistance, client.location.x - startX);
}
expectAtMost("the distance in metres that the rider covers in the 2 s after the dismount", maxDistance, 22);

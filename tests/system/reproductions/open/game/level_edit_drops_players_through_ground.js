// While a node loads a replaced level, it uses the new level's floor height with the old level's triangles. A player and a car
// that stand on the old floor fall, and end under the new level's ground, although both levels carry them at z = 0.
// The new level has a tunnel at z = -20 and 500,000 triangles. --control has the tunnel at z = 5, so the floor height stays.
import { IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";
import { makeBox, makeDenseGround, makeGlb, makePlane, startLevelCity } from "../../harness/levels.js";

const house = makeBox(100, 100, 0, 110, 110, 5);
const cluster = await startLevelCity({ triangles: house, tables: '[placements.car]\ntype = "vehicle"\nunique_key = "car"\nposition_m = [20, 10]' });
const client = await cluster.connectClient("ada");
const tunnel = makePlane(150, 150, 160, 160, IS_CONTROL ? 5 : -20);
await cluster.applyFiles({ "map/city.glb": makeGlb([...house, ...makeDenseGround(0), ...tunnel]) });
await sleep(3000);
expectEqual("the heights after the edit", { player: client.location.z, car: (await callAction(client, "locate", "car")).z }, { player: 0, car: 0 });

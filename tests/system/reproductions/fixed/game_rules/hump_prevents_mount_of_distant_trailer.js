// A walkable hump of 0.8 m lies between a truck and a trailer 30 m behind it, on open ground. The trailer counts as behind a wall, so `mount`
// is obstructed. --control has the trailer 10 m behind the truck, beyond the same hump.
import { IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";
import { makeQuad, startLevelCity } from "../../harness/levels.js";

const getVertex = (x, y) => [x, y, x === 12 ? 0.8 : 0];
const triangles = Array.from({ length: 100 * 20 }, (_, index) => {
  const [x, y] = [2 * (index % 100), 2 * Math.floor(index / 100)];
  return makeQuad(getVertex(x, y), getVertex(x + 2, y), getVertex(x + 2, y + 2), getVertex(x, y + 2));
}).flat();
const trailerX = IS_CONTROL ? 20 : 40;
const cluster = await startLevelCity({ triangles, tables: `[placements]
truck = { type = "vehicle", unique_key = "truck", position_m = [10, 10] }
trailer = { type = "vehicle", unique_key = "trailer", position_m = [${trailerX}, 10] }`,
script: 'nimbara.define_action("hitch", function() nimbara.couple(nimbara.find_by_key("trailer"), nimbara.find_by_key("truck")) end)' });
const client = await cluster.connectClient("ada");
await callAction(client, "hitch");
await teleportPlayer(client, trailerX, 11);
await sleep(500);
expectEqual("the result of mount", (await client.actions.mount(await callAction(client, "find", "trailer"))).code, "ok");

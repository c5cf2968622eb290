// A truck and its trailer stand on open ground, with a walkable hump of 1 m between them. mount of the trailer is refused as obstructed,
// although no wall or door is near. --control has flat ground.
import { IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";
import { makePlane, makeRamp, startLevelCity } from "../../harness/levels.js";

const hump = IS_CONTROL ? [] : [...makeRamp(13, 0, 17, 20, 0, 1), ...makeRamp(17, 0, 21, 20, 1, 0)];
const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...hump],
  tables: `[placements]
truck = { type = "vehicle", unique_key = "truck", position_m = [22, 10] }
trailer = { type = "vehicle", unique_key = "trailer", position_m = [12, 10] }`,
  script: 'nimbara.define_action("hitch", function() nimbara.couple(nimbara.find_by_key("trailer"), nimbara.find_by_key("truck")) end)',
});
const client = await cluster.connectClient("ada");
await callAction(client, "hitch");
expectEqual("the result of mount", (await client.actions.mount(await callAction(client, "find", "trailer"))).code, "ok");

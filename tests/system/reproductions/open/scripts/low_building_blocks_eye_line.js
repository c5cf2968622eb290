// On a level, a building also obstructs the line between the feet, although the manual requires only a line from the eye. A player on a
// platform that is 0.4 m high can't grapple one on the street, 4 m away. --control makes the platform a part of the level.
import { IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...(IS_CONTROL ? makeBox(20, 20, 0, 30, 30, 0.4) : [])],
  tables: IS_CONTROL ? "" : "[[buildings]]\narea_m = [20, 20, 30, 30]\nheight_m = 0.4",
});
const [player, carrier] = await cluster.connectClients("player", "carrier");
await callAction(player, "travel", { x: 18, y: 25 });
await callAction(carrier, "travel", { x: 22, y: 25, z: 0.5 });
await sleep(1000);
expectEqual("the result of the grapple", (await carrier.actions.grapple(player.self.id)).code, "ok");

// Two players stand 4 m apart, on either side of an open doorway of 0.9 m, and see each other at an angle. grapple is refused as
// obstructed, although the target walks through when it heads for the actor. With --slope they stand 8 m apart on a street with a
// gradient of 15%, with a bench of 0.8 m between them, which the target jumps. --control has the doorway, and a straight line through it.
// Variants: --slope
import { IS_CONTROL, callAction, expectEqual, hasOption, requireOk, sleep, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, makeRamp, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(25, 55, 0, 25.3, 64.5, 3), ...makeBox(25, 65.4, 0, 25.3, 75, 3),
    ...makeRamp(100, 0, 140, 40, 0, 6), ...makeBox(114, 17, 0, 114.4, 23, 2.95)],
  script: `nimbara.define_action("place", function(player, position) nimbara.teleport(player, position) end)
nimbara.define_action("touch", function() end)`,
});
const [start, end] = hasOption("--slope")
  ? [{ x: 118, y: 20, z: 2.7 }, { x: 110, y: 20, z: 1.5 }]
  : [{ x: 24.15, y: IS_CONTROL ? 65 : 63.2, z: 0 }, { x: 26.06, y: IS_CONTROL ? 65 : 66.8, z: 0 }];
const [actor, target] = await cluster.connectClients("actor", "target");
await callAction(target, "place", start);
await callAction(actor, "place", end);
await sleep(1000);
await requireOk(actor.actions.call("touch", undefined, target.self.id)); // It needs a line of sight.
const { code } = await actor.actions.grapple(target.self.id);
if (code !== "ok") {
  await waitUntil("the target has reached the actor", () => {
    const [x, y] = [end.x - target.location.x, end.y - target.location.y];
    const distance = Math.hypot(x, y);
    target.move({ x: (3 * x) / distance, y: (3 * y) / distance });
    if (hasOption("--slope")) target.jump();
    return distance < 0.5;
  });
}
expectEqual("the result of grapple", code, "ok");

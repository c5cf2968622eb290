// The muzzle may lead the attacker by 0.15 s of its last step's displacement, and on a level one step may adopt 0.3 s of travel. A
// player who stands still and then reports 2.3 m at once shoots from 7 m away, around the end of a wall that hides the target. At
// max_speed_mps the limit is 1.95 m. --control reports 0.4 m.
import { IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

// The wall is at x = 15, from y = 0 to y = 14.
const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(15, 0, 0, 15.3, 14, 5)],
  tables: '[types.rifle]\nkind = "item"\nweapon_damage = 10\nweapon_range_m = 50' });
const [attacker, target] = await cluster.connectClients("ada", "bob");
await teleportPlayer(target, 30, 10);
const rifle = await callAction(attacker, "mint", { type: "rifle" });
const waitForFrame = () => new Promise((resolve) => { const removeListener = attacker.on("frame", () => resolve(removeListener())); });
for (let round = 0; round < 4; ++round) {
  await sleep(600);
  const sequence = attacker.reportPose({ x: 10 + (round % 2 ? 0 : IS_CONTROL ? 0.4 : 2.3), y: 10 });
  while (attacker.self.lastMoveSequence < sequence) await waitForFrame();
  const origin = { x: 12, y: 17, z: 1.5 };
  await requireOk(attacker.shoot(rifle, { origin, direction: { x: 30 - origin.x, y: 10 - origin.y, z: 0 }, target: target.self }));
}
await sleep(500);
expectEqual("the health of the target behind the wall", target.self.health, 100);

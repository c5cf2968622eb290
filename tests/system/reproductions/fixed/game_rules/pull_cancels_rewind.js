// An aimed shot at a player's saved pose of 100 ms ago misses if the player has mounted a car 2 m away since then, because a pull erases the
// pose history like a teleport. With --grapple a friend pulls the player. In --control the player runs those 2 m.
// Variants: --grapple
import { IS_CONTROL, callAction, expectEqual, hasOption, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ triangles: makePlane(0, 0, 200, 200, 0), settings: "max_rewind_ms = 1000",
  tables: `[types.pistol]\nkind = "item"\nweapon_damage = 25\nweapon_range_m = 50\n[placements]\ncar = { type = "vehicle", unique_key = "car", position_m = [12, 10] }` });
const [shooter, target, friend] = await cluster.connectClients("shooter", "target", "friend");
await teleportPlayer(shooter, 10, 30);
await teleportPlayer(friend, 12, 10);
const pistol = await callAction(shooter, "mint", { type: "pistol", quantity: 1 });
const car = await callAction(target, "find", "car");
await sleep(1500);
if (IS_CONTROL) {
  target.move({ x: 8, y: 0 });
  await waitUntil("the target has run 2 m", () => target.location.x >= 12);
} else {
  await requireOk(hasOption("--grapple") ? friend.actions.grapple(target.self.id) : target.actions.mount(car));
}
await requireOk(shooter.shoot(pistol, { direction: { x: 0, y: -20, z: -0.5 }, target: shooter.objects.get(target.self.id), targetPosition: { x: 10, y: 10, z: 0 } }));
await sleep(1000);
expectEqual("the target's health", target.self.health, 75);

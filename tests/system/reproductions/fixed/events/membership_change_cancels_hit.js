// A before_damage handler adds its target to a channel, which now waits for a barrier in every district. If a district that the
// fight does not involve has just stopped, that wait exceeds max_rewind_ms, and the confirmed shot does no damage.
// --control omits the pause of that district.
// Needs an idle machine.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2,
  tables: '[types.pistol]\nkind = "item"\nweapon_damage = 5\nweapon_range_m = 100\n[channels.wounded]', script: `
nimbara.before_damage(function(target) nimbara.set_channel_membership(target, "wounded", true) end)` });
const [shooter, victim] = await cluster.connectClients("shooter", "victim");
await teleportPlayer(shooter, 70, 50);
const pistol = await callAction(shooter, "mint", { type: "pistol" });
victim.move({ x: 0, y: 3 });
const target = await waitUntil("the victim is in view", () => shooter.objects.get(victim.self.id));
await sleep(2000); // The shooter's interpolation settles.
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
const { x, y } = shooter.getPose(target);
await requireOk(shooter.shoot(pistol, { direction: { x: x - shooter.location.x, y: y - shooter.location.y, z: 0 } }));
await pollCondition(() => victim.self.health < 100, 5000);
expectEqual("the victim's health", victim.self.health, 95);

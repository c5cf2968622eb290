// before_damage looks up a key, and the lookup waits for a paused district. The target teleports 500 m away meanwhile. When the district
// returns 5 s later, the hit is traced against the path of the first run, and damages the target at its destination.
// --control teleports the target before the shot.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  shardCount: 2,
  tables: `[types.pistol]\nkind = "item"\nweapon_damage = 25\nweapon_range_m = 50
[placements]\nreferee = { type = "prop", unique_key = "referee", position_m = [1900, 1900] }`,
  script: `
nimbara.before_damage(function() if nimbara.find_by_key("referee").is_locked then nimbara.refuse("truce") end end)
nimbara.define_action("get_health", function(player) return player.health end)`,
});
await cluster.waitForObjects(1);
const [attacker, target] = await cluster.connectClients("attacker", "target");
const pistol = await callAction(attacker, "mint", { type: "pistol", quantity: 1 });
await teleportPlayer(target, 60, 50);
await waitUntil("the attacker sees the target", () => attacker.objects.get(target.self.id)?.x === 60);
const ray = { direction: { x: 10, y: 0, z: -0.5 }, target: attacker.objects.get(target.self.id), targetPosition: { x: 60, y: 50, z: 0 } };

cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
if (IS_CONTROL) await teleportPlayer(target, 560, 50);
await requireOk(attacker.shoot(pistol, ray));
await sleep(300);
await teleportPlayer(target, 560, 50);
console.log(`after the teleport, the health is ${await callAction(target, "get_health")}`);
await sleep(5000);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
await sleep(6000);
expectEqual("the health of the target, which has been 500 m away for 5 s", await callAction(target, "get_health"), 100);

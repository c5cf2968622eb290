// An attack that waits for the doors of a stopped district blocks every later health change of its target, so a player
// in a healthy district is invulnerable. --control omits the distant attack.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, pollCondition, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, sideM: 2048, tables: '[types.rifle]\nkind = "item"\nweapon_damage = 10\nweapon_range_m = 250' });
const [distantAttacker, nearAttacker, target] = await cluster.connectClients("ada", "bob", "carol");
const [distantRifle, nearRifle] = await Promise.all([distantAttacker, nearAttacker].map((client) => callAction(client, "mint", { type: "rifle" })));
// The line from district 1 to district 2 crosses district 0. Only its bounding box overlaps district 3.
await teleportPlayer(distantAttacker, 930, 1090);
await teleportPlayer(target, 1090, 930);
await teleportPlayer(nearAttacker, 1092, 930);
await sleep(3000);
await cluster.stopProcesses(cluster.listReplicaNames(3));
if (!IS_CONTROL) await awaitResultCode(distantAttacker.actions.attack(target.self, distantRifle), 3000);
await sleep(1000);
const initialHealth = target.self.health;
await requireOk(nearAttacker.actions.attack(target.self, nearRifle));
await pollCondition(() => target.self.health < initialHealth, 30_000);
expectEqual("whether an attack from 2 m causes damage within 30 s", target.self.health < initialHealth, true);

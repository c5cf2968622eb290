// A revive waits behind a deferred attack, and later damage overtakes both, so the earlier revive cancels that damage.
// --control omits the distant attack.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, sideM: 2048, tables: '[types.rifle]\nkind = "item"\nweapon_damage = 10\nweapon_range_m = 250' });
const [distantAttacker, target] = await cluster.connectClients("ada", "carol");
const nearAttacker = await cluster.connectClient("bob", { claims: { privileged: true } });
const [distantRifle, nearRifle] = await Promise.all([distantAttacker, nearAttacker].map((client) => callAction(client, "mint", { type: "rifle" })));
await teleportPlayer(distantAttacker, 930, 1090);
await teleportPlayer(target, 1090, 930);
await teleportPlayer(nearAttacker, 1092, 930);
await sleep(3000);
cluster.sendSignal(cluster.listReplicaNames(3), "SIGSTOP");
if (!IS_CONTROL) await requireOk(distantAttacker.actions.attack(target.self, distantRifle));
await sleep(5000); // The attack reaches its target through two shards.
const revive = { staffName: "bob", reason: "test", type: { case: "revive", value: {} } };
await requireOk(nearAttacker.sendAction({ target: target.self.id, type: { case: "staff", value: revive } }));
await sleep(1000);
await requireOk(nearAttacker.actions.attack(target.self, nearRifle));
await sleep(1000);
cluster.sendSignal(cluster.listReplicaNames(3), "SIGCONT");
for (let previousHealth, deadline = performance.now() + 25_000; performance.now() < deadline; await sleep(5)) {
  if (previousHealth !== target.self.health) console.log(`health: ${(previousHealth = target.self.health)}`);
}
expectEqual("the health after an attack, a revive and a second attack", target.self.health, 90);

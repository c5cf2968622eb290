// While a distant district is down, a player whose `on_login` waits for `list_online_players` takes no damage in a
// running district, because attacks with a `before_damage` hook queue behind that handler. In --control `on_login` has no query.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireOk, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({
  shardCount: 2,
  tables: '[types.pistol]\nkind = "item"\nweapon_damage = 10\nweapon_range_m = 50',
  script: `
nimbara.on_login(function() ${IS_CONTROL ? "" : "nimbara.list_online_players()"} end)
nimbara.before_damage(function(_, hit) return hit.amount end)
nimbara.define_action("get_health", function(player) return player.health end)`,
});
const ada = await cluster.connectClient("ada");
const pistol = await callAction(ada, "mint", { type: "pistol", quantity: 1 });
await sleep(1000);

await cluster.stopProcesses(cluster.listReplicaNames(1));
const bob = await cluster.connectClient("bob");
await sleep(1000);
await requireOk(ada.actions.attack(bob.self.id, pistol));
await pollCondition(async () => (await sleep(200), await callAction(bob, "get_health")) < 100, 10_000);
expectEqual("the health of the target, 10 s after the hit", await callAction(bob, "get_health"), 90);

// A handler that reads the health of an object and then queries never finishes while that object is under attack, because attacks
// don't wait for it as other changes do. The round trip to the log is 100 ms. --control defines an empty `before_damage`.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({
  tables: `[types.character]\nmax_health = 100000\n[types.rifle]\nkind = "item"\nweapon_damage = 1\nweapon_range_m = 100\nattack_interval_ms = 100`,
  script: `
nimbara.define_action("call_medic", function(player)
  if player.health == player.max_health then nimbara.refuse("unhurt") end
  return #nimbara.list_online_players{channel = "medics"}
end)
${IS_CONTROL ? "nimbara.before_damage(function() end)" : ""}`,
  configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
});
const [victim, ...attackers] = await cluster.connectClients("victim", "first", "second", "third");
const rifles = await Promise.all(attackers.map((attacker) => callAction(attacker, "mint", { type: "rifle" })));
proxies.setDelay(50);
attackers.forEach(async (attacker, index) => {
  for (await sleep(40 * index); ; await sleep(120)) attacker.actions.attack(victim.self.id, rifles[index]);
});
await waitUntil("the victim is hurt", () => victim.self.health < 99_990);
for (let count = 0; count < 5; ++count) {
  expectEqual("the result of call_medic", await awaitResultCode(victim.actions.call("call_medic")), "ok");
}

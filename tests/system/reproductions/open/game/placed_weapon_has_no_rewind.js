// Nodes record poses only if a type has weapon_damage. If only placements give their items that property, no target is rewound,
// and an aimed attack at the position of 300 ms ago misses. --control sets weapon_damage in the type.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, requireOk, sleep } from "../../harness/index.js";

const properties = ["weapon_damage = 10", "weapon_range_m = 100"];
const cluster = await Cluster.start({ tables: `[types.antique]\nkind = "item"\n${IS_CONTROL ? properties.join("\n") : ""}
[placements.crate]\ntype = "container"\nposition_m = [51, 50]\nitems = [{ type = "antique", unique_key = "musket", ${properties} }]`,
script: 'nimbara.define_action("find", function(_, key) return nimbara.find_by_key(key) end)' });
const [attacker, target] = await cluster.connectClients("ada", "bob");
const musket = await callAction(attacker, "find", "musket");
await requireOk(attacker.actions.take(await findObject(attacker, "container"), musket));
target.move({ x: 8, y: 0 });
await sleep(1000);
for (let shotIndex = 0; shotIndex < 4; ++shotIndex) {
  const { x, y, z } = target.location;
  await sleep(300);
  await requireOk(attacker.shoot(musket, { direction: { x: x - 50, y: 0, z: -0.5 }, target: target.self, targetPosition: { x, y, z } }));
  await sleep(300);
}
expectEqual("the target's health after 4 shots of 10 damage", target.self.health, 60);

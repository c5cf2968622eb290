// An attack with another weapon erases the remaining interval of a weapon whose attack_interval_ms exceeds that of every
// type, as a placement's override does. A launcher with an interval of 60 s then hits every second. --control sets the interval
// in the type. With --edit the type has the interval, and an edit shortens it for new launchers.
// Variants: --edit
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, findObject, hasOption, makeWorldFile, requireOk, sleep } from "../../harness/index.js";

const isEdit = hasOption("--edit");
const makeTables = (typeIntervalMs) => `[types.knife]\nkind = "item"\nweapon_damage = 1
[types.launcher]\nkind = "item"\nweapon_damage = 20\nattack_interval_ms = ${typeIntervalMs}
[placements.crate]\ntype = "container"\nposition_m = [51, 50]
items = [{ type = "launcher", unique_key = "launcher"${isEdit ? "" : ", attack_interval_ms = 60000"} }]`;
const cluster = await Cluster.start({ tables: makeTables(IS_CONTROL || isEdit ? 60_000 : 500),
  script: 'nimbara.define_action("find", function(_, key) return nimbara.find_by_key(key) end)' });
if (isEdit && !IS_CONTROL) await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables(500)) });
const [attacker, target] = await cluster.connectClients("ada", "bob");
const launcher = await callAction(attacker, "find", "launcher");
await requireOk(attacker.actions.take(await findObject(attacker, "container"), launcher));
const knife = await callAction(attacker, "mint", { type: "knife" });
await requireOk(attacker.actions.attack(target.self, launcher));
const codes = [];
for (const weapon of [launcher, knife, launcher]) {
  await sleep(600);
  codes.push(await awaitResultCode(attacker.actions.attack(target.self, weapon)));
}
await sleep(500);
expectEqual("the outcome of a launcher, a knife and a launcher attack within 2 s of a launcher attack", { codes, health: target.self.health },
  { codes: ["rate_limited", "rate_limited", "rate_limited"], health: 80 });

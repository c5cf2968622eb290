// on_incapacitation sends the victim to a hospital. The history records the fatal hit at the hospital, so the scene of the
// attack lacks it. --control leaves the victim in place.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.pistol]\nkind = "item"\nweapon_damage = 100\nweapon_range_m = 30',
  script: IS_CONTROL ? "" : "nimbara.on_incapacitation(function(victim) nimbara.teleport(victim, {x = 800, y = 800}) end)" });
const [attacker, victim] = await cluster.connectClients("attacker", "victim");
await requireOk(attacker.actions.attack(victim.self.id, await callAction(attacker, "mint", { type: "pistol" })));
const { position } = await cluster.waitForEntry("victim", ({ name }) => name === "damage");
const { entries } = await cluster.requireApi("scene?start=1m&seconds=120&x=50&y=50&radius=100");
expectEqual("the x of the damage entry, and whether the attack's scene has it", [position?.x, entries.some(({ name }) => name === "damage")], [50, true]);

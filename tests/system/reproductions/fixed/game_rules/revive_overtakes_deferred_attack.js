// An attack waits until its target's node has the doors along its line, and a later `revive` overtakes it. The target
// ends at zero health. --control attacks from 10 m, within the doors that the node has loaded in advance.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.rifle]\nkind = "item"\nweapon_damage = 100\nweapon_range_m = 250' });
const attacker = await cluster.connectClient("ada", { claims: { privileged: true } });
const target = await cluster.connectClient("bob");
const rifle = await callAction(attacker, "mint", { type: "rifle" });
// The line's bounding box has two cells of 512 m that are over 64 m from both characters.
await teleportPlayer(attacker, 440, 440);
await teleportPlayer(target, ...(IS_CONTROL ? [450, 440] : [584, 584]));
await sleep(2000);
const revive = { staffName: "ada", reason: "test", type: { case: "revive", value: {} } };
await Promise.all([
  attacker.actions.attack(target.self, rifle),
  attacker.sendAction({ target: target.self.id, type: { case: "staff", value: revive } }),
].map(requireOk));
await sleep(3000);
expectEqual("the health after an attack and a later revive", target.self.health, 100);

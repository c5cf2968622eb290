// An attack on an offline character gets `ok`, although docs/reference/game.md lists UNKNOWN_TARGET for an offline target.
// --control sends `give` instead of `attack`.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.knife]\nkind = "item"\nweapon_damage = 10' });
const [ada, bob] = await cluster.connectClients("ada", "bob");
const knife = await callAction(ada, "mint", { type: "knife" });
const target = bob.self.id;
await bob.logout();
await sleep(3000);
const { code } = await (IS_CONTROL ? ada.actions.give(target, knife) : ada.actions.attack(target, knife));
expectEqual("the result for an offline target", code, "unknown_target");

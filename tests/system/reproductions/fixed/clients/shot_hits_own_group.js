// ada carries bob, who carries cyd. The TypeScript client aims ada's shot at cyd instead of the distant target.
// In --control nobody carries cyd, who stands aside.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireOk, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.rifle]\nkind = "item"\nweapon_damage = 10\nweapon_range_m = 100' });
const [ada, bob, cyd, target] = await cluster.connectClients("ada", "bob", "cyd", "target");
const rifle = await callAction(ada, "mint", { type: "rifle" });
await teleportPlayer(target, 70, 50);
await teleportPlayer(cyd, ...(IS_CONTROL ? [50, 60] : [51, 50]));
if (!IS_CONTROL) await requireOk(bob.actions.grapple(cyd.self.id));
await requireOk(ada.actions.grapple(bob.self.id));
await waitUntil("ada sees the positions", () => [target, cyd].every(({ self, location }) =>
  Math.hypot(...["x", "y"].map((axis) => ada.getPose(ada.objects.get(self.id))[axis] - location[axis])) < 0.1));
await requireOk(ada.shoot(rifle, { direction: { x: 20, y: 0, z: -0.5 } }));
await pollCondition(() => Math.min(cyd.self.health, target.self.health) < 100, 10_000);
expectEqual("the health of cyd and of the target", [cyd.self.health, target.self.health], [100, 90]);

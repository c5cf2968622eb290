// On a level, `grapple` pulls every member of the actor's group to the actor's position, not only the target. A player whom a
// script has coupled to a shop, as to a queue or a seat, moves that shop by grappling a bystander. --control has no level.
import { IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ triangles: IS_CONTROL ? undefined : makePlane(0, 0, 200, 200, 0),
  tables: '[placements.bar]\ntype = "shop"\nunique_key = "bar"\nposition_m = [14, 10]',
  script: 'nimbara.define_action("sit", function(player) nimbara.couple(player, nimbara.find_by_key("bar")) end)' });
const [actor, bystander] = await cluster.connectClients("ada", "bob");
await callAction(actor, "sit");
await requireOk(actor.actions.grapple(bystander.self));
expectEqual("the shop's x", (await callAction(actor, "locate", "bar")).x, 14);

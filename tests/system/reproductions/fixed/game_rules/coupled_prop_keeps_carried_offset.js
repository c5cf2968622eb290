// A script's teleport still moves a carried player through a wall if a prop is coupled to the carrier. --control omits the prop.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, findObject, requireOk, teleportPlayer } from "../../harness/index.js";

// The walls and the locked door enclose x = 105 to 112, y = 46 to 54.
const WALLS = [[104, 45, 105, 49.5], [104, 50.5, 105, 55], [112, 45, 113, 55], [104, 45, 113, 46], [104, 54, 113, 55]];
const cluster = await Cluster.start({ tables: `${WALLS.map((area) => `[[buildings]]\narea_m = [${area}]\n`).join("")}
[types.gold]\nkind = "item"
[placements.door]\ntype = "door"\nposition_m = [104.5, 50]\nlock_name = "vault"\nis_locked = true
[placements.stash]\ntype = "container"\nposition_m = [110, 50]\nitems = [{ type = "gold", unique_key = "gold" }]
[placements.portal]\ntype = "prop"\nposition_m = [49, 50]\ndestination = { position_m = [100, 50] }`,
script: `nimbara.define_action("find_gold", function() return nimbara.find_by_key("gold") end)
nimbara.define_action("add_prop", function(player) nimbara.couple(nimbara.create_object("prop", {position = player}), player) end)` });
const [carrier, carried] = await cluster.connectClients("ada", "bob");
await teleportPlayer(carrier, 50, 50);
await teleportPlayer(carried, 58, 50);
await requireOk(carrier.actions.grapple(carried.self));
if (!IS_CONTROL) await callAction(carrier, "add_prop");
await callAction(carrier, "travel", { x: 100, y: 50 });
const code = await awaitResultCode(carried.actions.take(await findObject(carried, "container"), await callAction(carried, "find_gold")));
expectEqual("whether `take` succeeds in the locked room", code === "ok", false);

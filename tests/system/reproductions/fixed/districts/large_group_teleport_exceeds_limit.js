// A teleport of a borrowed group to its lent location rewrites every member's server state, to count the teleport. For a docked ship
// with 300 crates of 7.5 kB that exceeds the limit of a transaction, so the teleport is refused. --control teleports it 1 m further.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({
  shardCount: 2,
  tables: '[types.crate]\nkind = "container"\n[types.crate.fields]\nmanifest = { type = "text" }',
  script: `
nimbara.define_action("create_ship", function(player) return nimbara.create_object("vehicle", {position = player}) end)
nimbara.define_action("load_crates", function(_, ship)
  for _ = 1, 20 do
    nimbara.couple(nimbara.create_object("crate", {position = ship, fields = {manifest = string.rep("x", 7500)}}), ship)
  end
end)
nimbara.define_action("dock", function(_, ship) nimbara.teleport(ship, {x = ${IS_CONTROL ? 1801 : 1800}, y = 1800, heading = 1}) end)`,
});
const [dispatcher, captain] = await cluster.connectClients("dispatcher", "captain");
await teleportPlayer(captain, 1800, 1800);
const ship = await callAction(captain, "create_ship");
for (let index = 0; index < 15; ++index) await callAction(captain, "load_crates", ship);
expectEqual("the result of the distant teleport", await awaitResultCode(dispatcher.actions.call("dock", ship)), "ok");

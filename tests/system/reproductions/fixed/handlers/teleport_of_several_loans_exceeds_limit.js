// One handler teleports ten borrowed ships to the locations at which they are docked. Each has 30 crates of 7.5 kB, and so stays below
// the size at which a teleport takes a stopped loan. Together, the counts of their teleports exceed the limit of a transaction, and the
// handler is refused. --control teleports them 1 m further.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({
  shardCount: 2,
  tables: '[types.crate]\nkind = "container"\n[types.crate.fields]\nmanifest = { type = "text" }',
  script: `
nimbara.define_action("create_ship", function(player)
  local ship = nimbara.create_object("vehicle", {position = player})
  for _ = 1, 30 do
    nimbara.couple(nimbara.create_object("crate", {position = ship, fields = {manifest = string.rep("x", 7500)}}), ship)
  end
  return ship
end)
nimbara.define_action("dock", function(_, ships)
  for _, ship in ipairs(ships) do nimbara.teleport(ship, {x = ${IS_CONTROL ? 1801 : 1800}, y = 1800, heading = 1}) end
end)`,
});
const [dispatcher, captain] = await cluster.connectClients("dispatcher", "captain");
await teleportPlayer(captain, 1800, 1800);
const ships = [];
for (let index = 0; index < 10; ++index) ships.push(await callAction(captain, "create_ship"));
expectEqual("the result of the distant teleports", await awaitResultCode(dispatcher.actions.call("dock", ships)), "ok");

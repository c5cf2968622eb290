// The migration of one sign fails. Every find_nearby that covers the sign then waits until the script is corrected, so an action that
// only counts the objects near its player ends as `unavailable`. --control gives the sign a text for which the migration succeeds.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, makeWorldFile } from "../../harness/index.js";

const makeTables = (version) => `
[types.sign]
kind = "prop"
version = ${version}
fields.text = { type = "text", visibility = "public", default = "${IS_CONTROL ? "exit" : "42"}" }
[placements]
sign = { type = "sign", position_m = [55, 50] }`;
const SCRIPT = 'nimbara.define_action("look_around", function(player) return #nimbara.find_nearby(player, 20) end)\n';

const cluster = await Cluster.start({ tables: makeTables(1), script: SCRIPT });
const ada = await cluster.connectClient("ada");
await cluster.applyFiles({
  "world.toml": makeWorldFile(makeTables(2)),
  "scripts/main.lua": `${SCRIPT}nimbara.define_migration("sign", 2, function(fields) fields.text = fields.text:match("%a+"):upper() end)`,
});
expectEqual("the result of look_around", await awaitResultCode(ada.actions.call("look_around")), "ok");

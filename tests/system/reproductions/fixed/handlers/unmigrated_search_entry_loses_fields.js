// While an object awaits its migration, its find_nearby entry has `fields` only through __index. A handler that returns, saves or
// iterates the entry gets it without `fields`, instead of waiting. Here the migration fails, which keeps that state.
// --control has a migration that succeeds.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, sleep } from "../../harness/index.js";

const makeTables = (version) => `
[types.sign]
kind = "prop"
version = ${version}
fields.text = { type = "text", visibility = "public", default = "exit" }
[placements]
sign = { type = "sign", position_m = [55, 50] }`;
const SCRIPT = 'nimbara.define_action("list_signs", function(player) return nimbara.find_nearby(player, 20, {type = "sign"}) end)\n';
const makeFiles = (migration) => ({
  "world.toml": makeWorldFile(makeTables(2)),
  "scripts/main.lua": `${SCRIPT}nimbara.define_migration("sign", 2, function(fields) ${migration} end)`,
});
const MIGRATION = "fields.text = fields.text:upper()";

const cluster = await Cluster.start({ tables: makeTables(1), script: SCRIPT });
const ada = await cluster.connectClient("ada");
await cluster.applyFiles(makeFiles(IS_CONTROL ? MIGRATION : 'error("a mistake")'));
const result = callAction(ada, "list_signs");
await sleep(1000);
await cluster.applyFiles(makeFiles(MIGRATION));
expectEqual("the text in the returned entry", (await result)[0].fields?.text, "EXIT");

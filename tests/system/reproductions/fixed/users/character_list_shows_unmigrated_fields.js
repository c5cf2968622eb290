// After a completed apply, listCharacters shows a dormant character's fields from before its migration, and omits a
// field that the edit has made public. A dormant object must be updated before any client sees it.
// --control keeps the character online during the edit.
import { listCharacters } from "@nimbara/client";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, sleep } from "../../harness/index.js";

const makeTables = (version, visibility) => `[types.character]\nversion = ${version}\n[types.character.fields]
level = { type = "integer", visibility = "public" }\njob = { type = "text", visibility = "${visibility}" }`;
const SCRIPT = 'nimbara.define_action("set_fields", function(player) player.fields.level = 5 player.fields.job = "police" end)\n';
const cluster = await Cluster.start({ tables: makeTables(1, "controller"), script: SCRIPT });
const client = await cluster.connectClient("ada");
await callAction(client, "set_fields");
if (!IS_CONTROL) await client.logout();
await sleep(4000); // The character is dormant 2 s after its logout.

await cluster.applyFiles({
  "world.toml": makeWorldFile(makeTables(2, "public")),
  "scripts/main.lua": `${SCRIPT}nimbara.define_migration("character", 2, function(fields) fields.level = 100 * fields.level end)`,
});
await sleep(2000);
const { characters } = await listCharacters({ gateways: cluster.gateways, token: cluster.makeToken("ada") });
expectEqual("the fields after a login", (await cluster.connectClient("ada")).self.fields, { job: "police", level: 500 });
expectEqual("the fields in the list before that login", characters[0].fields, { job: "police", level: 500 });

// A character's first on_login completes before its failed on_create, which runs again only after a reload.
// --control has no error in on_create.
import { Cluster, IS_CONTROL, callAction, expectEqual, waitUntil } from "../../harness/index.js";

const makeScript = (hasError) => `
nimbara.on_create("character", function(player)
  assert(not ${hasError}, "a bug in on_create")
  table.insert(player.fields.handler_names, "on_create")
end)
nimbara.on_login(function(player) table.insert(player.fields.handler_names, "on_login") end)
nimbara.define_action("list_handlers", function(player) return player.fields.handler_names end)`;
const cluster = await Cluster.start({ tables: '[types.character]\nfields.handler_names.type = "table"', script: makeScript(!IS_CONTROL) });
const client = await cluster.connectClient("ada");
await callAction(client, "ping");
await cluster.applyFiles({ "scripts/main.lua": makeScript(false) });
await waitUntil("both handlers have completed", async () => (await callAction(client, "list_handlers")).length === 2);
expectEqual("the order of the handlers", await callAction(client, "list_handlers"), ["on_create", "on_login"]);

// A player who registers while the scripts of an edit of new_character load can act before on_create and
// on_login. --control registers after the load.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, waitUntil } from "../../harness/index.js";

const tables = '[types.character.fields]\ncalls = { type = "text" }';
const makeScript = (version) => `
for _ = 1, 15000000 do end
local function record_call(name) return function(player) player.fields.calls = player.fields.calls .. name end end
nimbara.on_create("character", record_call("create;"))
nimbara.on_login(record_call("login;"))
nimbara.define_action("get_calls", function(player) return player.fields.calls end)
nimbara.define_action("get_version", function() return ${version} end)`;
const cluster = await Cluster.start({ tables, script: makeScript(0) });
const observer = await cluster.connectClient("observer");
for (let version = 1; version <= 10; ++version) {
  await cluster.saveFiles({
    "world.toml": makeWorldFile(tables).replace("balance = 500", `balance = ${version}`),
    "scripts/main.lua": makeScript(version),
  });
  const waitForLoad = () => waitUntil("the scripts have loaded", async () => (await callAction(observer, "get_version")) === version);
  if (IS_CONTROL) await waitForLoad();
  const client = await cluster.connectClient(`player${version}`);
  expectEqual("the handler calls before the first action", await callAction(client, "get_calls"), "create;login;");
  await waitForLoad();
}

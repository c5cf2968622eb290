// While on_create is kept, on_zone_enter completes before on_login, whose later run overwrites its changes. --control has no error in on_create.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, waitUntil } from "../../harness/index.js";

const makeScript = (hasError) => `
nimbara.on_create("character", function() assert(not ${hasError}, "a bug in on_create") end)
nimbara.on_login(function(player) player.fields.session_earnings = 0 nimbara.mint_money(player, 100) end)
nimbara.on_zone_enter("depot", function(player) player.fields.session_earnings = player.fields.session_earnings + 100 end)
nimbara.define_action("get_earnings", function(player) return player.fields.session_earnings end)`;
const cluster = await Cluster.start({ tables: '[zones.depot]\narea_m = [180, 180, 220, 220]\n[types.character]\nfields.session_earnings.type = "integer"', script: makeScript(!IS_CONTROL) });
const client = await cluster.connectClient("ada");
await callAction(client, "travel", { x: 200, y: 200 });
await sleep(1000);
console.log("session_earnings before the reload:", await callAction(client, "get_earnings"));
await cluster.applyFiles({ "scripts/main.lua": makeScript(false) });
await waitUntil("on_login has completed", () => client.privateState.balance === 600);
await pollCondition(async () => (await callAction(client, "get_earnings")) === 100, 15_000);
expectEqual("session_earnings", await callAction(client, "get_earnings"), 100);
